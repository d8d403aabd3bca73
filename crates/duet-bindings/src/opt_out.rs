//! The listener's choice to contribute nothing.

use std::sync::Arc;

use duet_client::Error;

use crate::{Cancellation, Device, DuetError, Phone};

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Durably stops all uploads and discards the outbox, without any request. Running and later sessions fail with
    /// `OptedOut`, and recommendations keep working.
    pub async fn opt_out(self: Arc<Self>) -> Result<(), DuetError> {
        let call = self.start_call(None, async |device| {
            device.opt_out_signal.notify_waiters();
            Ok(device.lock_phone().await?.opt_out().await?)
        });
        call.await
    }

    /// Reverses `opt_out`. No rating that the phone has contributed is counted again.
    pub async fn opt_in(self: Arc<Self>) -> Result<(), DuetError> {
        self.start_call(None, async |device| Ok(device.lock_phone().await?.opt_in().await?)).await
    }

    /// Returns whether `opt_out` is in force.
    pub async fn is_opted_out(self: Arc<Self>) -> Result<bool, DuetError> {
        self.start_call(None, async |device| Ok(device.lock_phone().await?.is_opted_out().await?)).await
    }
}

impl Phone {
    /// Starts a call that may send an upload, so that an opt-out must end it.
    pub(crate) fn start_upload_call<T: Send + 'static, F: Future<Output = Result<T, DuetError>> + Send + 'static>(
        self: Arc<Self>,
        cancellation: Option<Arc<Cancellation>>,
        call: impl FnOnce(Arc<Device>) -> F,
    ) -> impl Future<Output = Result<T, DuetError>> {
        let opt_out = self.device.opt_out_signal.clone().notified_owned();
        self.start_call(cancellation, |device| {
            let call = call(device);
            async {
                tokio::select! {
                    biased;
                    () = opt_out => Err(Error::OptedOut.into()),
                    result = call => result,
                }
            }
        })
    }
}
