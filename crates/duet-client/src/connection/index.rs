//! Single attempts to read an index: its record, its public part, the removals after it and its pages.

use bytes::Bytes;
use duet_model::{Page, PublicIndex};
use duet_protocol::http::INDEX_PATH;
use duet_protocol::{IndexRecord, MAX_REMOVAL_BYTES, RemovedRows, SignedIndex, SignedRemoval, Version};

use super::exchange::Traffic;
use super::{AttemptOptions, Connection, SealedFetch, Worker};
use crate::Error;

/// A record and its signatures take under 1 KiB in JSON.
const MAX_RECORD_BYTES: usize = 4 << 10;

impl Connection {
    /// Asks once for the record of the newest index, and accepts it if both operators have signed it for `min_version` or later.
    pub async fn get_index_record(&self, worker: &Worker, min_version: Version) -> Result<IndexRecord, Error> {
        let body = self.get_resource(worker, INDEX_PATH, MAX_RECORD_BYTES).await?;
        let signed: SignedIndex = serde_json::from_slice(&body).map_err(|cause| worker.reject_response(cause))?;
        match signed.verify(self.get_deployment()).map_err(|cause| worker.reject_response(cause))?.version {
            actual if actual < min_version => {
                Err(worker.reject_response(duet_protocol::Error::StaleVersion { minimum: min_version, actual }))
            }
            _ => Ok(signed.record),
        }
    }

    /// Asks once for the public part of the index of `record`, and returns it with its verified encoding.
    pub async fn get_public_index(&self, worker: &Worker, record: &IndexRecord) -> Result<(PublicIndex, Bytes), Error> {
        let body = self.get_resource(worker, &record.get_public_path(), PublicIndex::MAX_SIZE_BYTES).await?;
        Ok((record.open_public_part(&body).map_err(|cause| worker.reject_response(cause))?, body))
    }

    /// Asks once for the rows that both operators have removed after `index_version`, up to at least `min_version`.
    pub async fn get_removed_rows(
        &self,
        worker: &Worker,
        index_version: Version,
        min_version: Version,
    ) -> Result<RemovedRows, Error> {
        let body =
            self.get_resource(worker, &SignedRemoval::get_path(index_version, min_version), MAX_REMOVAL_BYTES).await?;
        SignedRemoval::open_all(self.get_deployment(), &body).map_err(|cause| worker.reject_response(cause))
    }

    /// Sends a page fetch once, and returns its verified pages. After [`Error::InvalidResponse`], `fetch` must not be reused.
    pub async fn send_page_fetch(
        &self,
        worker: &Worker,
        token: &str,
        record: &IndexRecord,
        fetch: &SealedFetch,
    ) -> Result<Vec<Page>, Error> {
        let SealedFetch { request, mask_secret, decoder } = fetch;
        let verify = |body: &[u8]| {
            Ok((record.open_pages(self.get_deployment(), mask_secret, decoder, &duet_protocol::decode(body)?)?, None))
        };
        self.make_attempt(worker, token, request, AttemptOptions::default(), verify).await
    }

    async fn get_resource(&self, worker: &Worker, path: &str, max_body_bytes: usize) -> Result<Bytes, Error> {
        let message = http::Request::get(path).body(None).expect("the paths of an index are valid URIs");
        worker.send(self.get_pool(), message, max_body_bytes, &mut Traffic::default()).await
    }
}
