//! Sessions under `rule = "app_supplied"`, whose updates the app computes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use duet_client::{Error, Row};

use crate::{Ack, Cancellation, DuetError, Phone};

/// A row of the model, or what an update adds to it.
#[derive(uniffi::Record)]
pub struct ModelRow {
    /// The track's row index in the catalog.
    pub row: u32,
    /// Its 68 lanes.
    pub lanes: Vec<i32>,
}

/// The result of `fetch_rows`.
#[derive(uniffi::Record)]
pub struct FetchedRows {
    /// The version that all rows come from.
    pub version: u64,
    /// The rows in the order requested. About once in 2^39 fetches, one is missing because it had no slot in the key.
    pub rows: Vec<ModelRow>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Privately fetches up to 300 rows, once this phone's last upload is published. The leader may defer it, like any session.
    #[uniffi::method(default(cancellation = None))]
    pub async fn fetch_rows(
        self: Arc<Self>,
        rows: Vec<u32>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<FetchedRows, DuetError> {
        let cancellation_delay_ms = self.cancellation_delay_ms;
        let call = self.start_call(cancellation, async move |device| {
            let mut phone = device.lock_phone().await?;
            device.open_session.lock().take();
            device.next_session_delay_ms.store(cancellation_delay_ms, Ordering::Relaxed);
            let result = phone.start_session(&rows).await;
            device.store_session_delay(&phone);
            let session = result?;
            let convert_row = |(row, lanes): (u32, &Option<Row>)| Some(ModelRow { row, lanes: (*lanes)?.into() });
            let rows = rows.into_iter().zip(&session.fetched.rows).filter_map(convert_row).collect();
            let version = session.fetched.version.0;
            *device.open_session.lock() = Some(session);
            Ok(FetchedRows { version, rows })
        });
        call.await
    }

    /// Adds `updates` to rows that the last `fetch_rows` requested, and returns when both operators have acked that. The
    /// deployment must have `rule = "app_supplied"`. After `Unavailable`, `flush_outbox` delivers the upload.
    #[uniffi::method(default(cancellation = None))]
    pub async fn upload_rows(
        self: Arc<Self>,
        updates: Vec<ModelRow>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Ack, DuetError> {
        let rows = updates.into_iter().map(convert_update).collect::<Result<_, _>>()?;
        let call = self.start_upload_call(cancellation, async move |device| {
            let mut phone = device.lock_phone().await?;
            let session = device.open_session.lock().take();
            let message = "each upload_rows needs a fetch_rows of its own before it";
            let session = session.ok_or_else(|| Error::InvalidArgument(message.into()))?;
            let result = phone.finish_session(session, rows).await;
            device.store_session_delay(&phone);
            Ok(result?.into())
        });
        call.await
    }
}

fn convert_update(ModelRow { row, lanes }: ModelRow) -> Result<(u32, Row), Error> {
    let (lane_count, expected_count) = (lanes.len(), size_of::<Row>() / size_of::<i32>());
    let create_error =
        |_| Error::InvalidArgument(format!("an update has {lane_count} lanes, expected {expected_count}"));
    Ok((row, lanes.try_into().map_err(create_error)?))
}
