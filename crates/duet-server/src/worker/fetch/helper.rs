//! The helper's side of a fetch.

use std::sync::Arc;

use anyhow::{Result, ensure};
use duet_dpf::FETCH_BATCH_SIZE;
use duet_protocol::{MaskSecret, MaskedAnswer, RequestKind};

use super::Fetcher;
use crate::Failure;
use crate::api::{LeaseId, RelayFetches};
use crate::worker::compute::Priority;

/// The answer to each fetch of a batch, or why the whole batch has none.
type BatchResult = Result<Vec<Result<(MaskedAnswer, Option<LeaseId>), Failure>>, Failure>;

impl Fetcher {
    pub(super) async fn handle_relay_fetches(self: Arc<Self>, batch: RelayFetches) -> Result<BatchResult> {
        let fetch_count = batch.fetches.len();
        ensure!(
            fetch_count <= FETCH_BATCH_SIZE,
            "the batch has {fetch_count} fetches, expected at most {FETCH_BATCH_SIZE}"
        );
        Ok(self.answer_batch(batch).await)
    }

    async fn answer_batch(self: &Arc<Self>, RelayFetches { version, fetches }: RelayFetches) -> BatchResult {
        let _slot = self.admit_relay(fetches.len())?;
        self.tables.request_version(version);
        self.tables.wait_for_version(version).await?;
        let table = self.tables.get_table(version)?;
        let encodings = Vec::from_iter(fetches.iter().map(|(bytes, _)| bytes.clone()));
        let fetches = fetches.into_iter().map(|(bytes, token)| (bytes.0, token)).collect();
        let requests = self.keyring.decode_requests(RequestKind::Fetch, fetches).await;
        let (mut keys, mut shares, mut secrets) = (Vec::new(), Vec::new(), Vec::new());
        for opened in self.keyring.open_requests(requests, Self::open_fetch).await {
            secrets.push(opened.map(|(fetch, secret)| {
                keys.push(fetch.key);
                shares.push(fetch.shares);
                secret.expect("the helper's share holds a mask secret")
            }));
        }
        let version = table.locations.version.clone();
        let mut answers = self.scan_ranges(table, Arc::new(keys), &shares).await?.into_iter();
        let mut mask_answer = move |secret: MaskSecret| {
            secret.mask_answer(
                &version.record,
                answers.next().expect("each opened key has an answer"),
                &mut rand::rng(),
            )
        };
        let mask_answers = move |fetcher: &Self| {
            let (store, catalog) = (&fetcher.admission.lease_store, fetcher.identity.deployment.get_catalog());
            let fetches = secrets.into_iter().zip(encodings);
            fetches.map(|(secret, bytes)| Ok((mask_answer(secret?), store.grant_lease(catalog, &bytes)))).collect()
        };
        Ok(self.compute.run_with(self, Priority::Check, mask_answers).await)
    }
}
