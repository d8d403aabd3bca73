//! One attempt of a fetch.

use std::sync::Arc;

use duet_dpf::FetchDecoder;
use duet_model::Gram;
use duet_protocol::{FetchResponse, MaskSecret, MutableParameters, OperatorChanges, Request, Version};

use super::{AttemptOptions, Connection, Worker};
use crate::{Error, Row};

/// A fetch request, with the secrets that open its response.
pub struct SealedFetch {
    /// What is sent.
    pub request: Request,
    /// Removes the helper's mask.
    pub mask_secret: MaskSecret,
    /// Verifies the answer and extracts the rows.
    pub decoder: FetchDecoder,
}

/// The result of one fetch. It depends on the row indices, so it has no `Debug` output.
#[derive(Clone)]
pub struct FetchedRows {
    /// The version that all rows come from.
    pub version: Version,
    /// The number of restores and parameter changes up to that version. A leader of 0.3.0 always reports 0.
    pub change_count: u64,
    /// The parameters in force at that version, if the operators have changed them.
    pub changed_parameters: Option<MutableParameters>,
    /// The Gram matrix that the version's record commits to, if it has one.
    pub gram: Option<Arc<Gram>>,
    /// The rows in the order requested. A row is `None` if it had no slot in the key, about once in 2^39 fetches.
    ///
    /// Lanes 0 to 63 are within 1% of the largest of them, lanes 64 to 66 are exact, and lane 67 is the mark or zero.
    pub rows: Vec<Option<Row>>,
}

impl Connection {
    /// Sends a fetch once, and returns its verified rows. After [`Error::InvalidResponse`], `fetch` must not be reused.
    pub async fn send_fetch(&self, worker: &Worker, token: &str, fetch: &SealedFetch) -> Result<FetchedRows, Error> {
        let SealedFetch { request, mask_secret, decoder } = fetch;
        let verify = |body: &[u8]| {
            let response: FetchResponse = duet_protocol::decode(body)?;
            let rows = response.open(self.get_deployment(), mask_secret, decoder, request.get_header().version)?;
            request.check_geometry(self.get_deployment(), &response.version.record)?;
            let version = response.version.record.version;
            let OperatorChanges { change_count, parameters: changed_parameters, .. } = response.version.record.changes;
            self.record_version(version);
            Ok((
                FetchedRows {
                    version,
                    change_count,
                    changed_parameters,
                    gram: response.gram,
                    rows: rows.iter().map(|row| row.map(|row| row.decode())).collect(),
                },
                None,
            ))
        };
        self.make_attempt(worker, token, request, AttemptOptions::default(), verify).await
    }
}
