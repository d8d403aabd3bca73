//! The private fetch.

use std::time::Duration;

use duet_protocol::{Request, Version};
use tokio::time::Instant;

use super::{Phone, create_secret_rng, wait_for_deadline};
use crate::{Error, Row};

/// Key generation is faster for rows that are close together, and loading the state is slower with more ratings. A fetch
/// is therefore sent 1 to 2 times this long after both start. It is 100 times a key's generation on a server core.
const FETCH_DELAY: Duration = Duration::from_millis(50);

/// The result of one fetch. It depends on the row indices, so it has no `Debug` output.
#[derive(Clone)]
pub struct FetchedRows {
    /// The version that all rows come from.
    pub version: Version,
    /// The rows in the order requested. A row is `None` if it had no slot in the key, about once in 2^39 fetches.
    pub rows: Vec<Option<Row>>,
}

impl Phone {
    /// Privately fetches up to 300 rows, from a version at least as high as any that this phone has seen.
    ///
    /// The version is stored before the rows are returned.
    pub async fn fetch_rows(&mut self, row_indices: &[u32]) -> Result<FetchedRows, Error> {
        let token = self.get_token()?;
        let sealing_keys = self.get_sealing_keys().await?;
        let min_delay = FETCH_DELAY.min(*self.options.upload_delay.start());
        let send_at = Instant::now() + rand::random_range(min_delay..=2 * min_delay);
        let (connection, device_key) = (self.connection.clone(), self.device_key.clone());
        let row_indices = row_indices.to_vec();
        let sealing = self.store.read(move |state| {
            let (deployment, rng) = (connection.get_deployment(), &mut create_secret_rng());
            let (shares, decoder) = duet_dpf::generate_fetch(deployment.get_catalog(), &row_indices, rng)?;
            Ok((Request::seal_fetch(deployment, &sealing_keys, &device_key, state.min_version, shares, rng)?, decoder))
        });
        let ((request, mask_secret), decoder) = &sealing.await?;
        wait_for_deadline(send_at).await;
        let connection = &self.connection;
        let send = |worker| async move { connection.send_fetch(&worker, token, request, mask_secret).await };
        let (version, answer) = self.retry_attempt(send).await?;
        if version > request.get_header().version {
            self.raise_min_version(version).await?;
        }
        Ok(FetchedRows { version, rows: decoder.decode(&answer)? })
    }
}
