//! A phone that only refreshes its home screen. It fetches random pages, because no operator can tell which it needs.

use duet_dpf::generate_fetch;
use duet_protocol::http::{ErrorCode, INDEX_PATH, Outcome, PAGES_PATH};
use duet_protocol::{IndexRecord, Request, RequestKind, SignedIndex, SignedRemoval, Version, decode};
use tokio::time::sleep;

use super::{Device, Phone, Service};
use crate::system::get_time;
use crate::topology::draw_duration;

impl Phone {
    /// The last refresh follows the end of all faults.
    pub async fn run_refreshes(self) {
        let (device, mut min_version) = (self.create_device(), Version(0));
        while get_time() < self.end_time {
            sleep(draw_duration(0..4000)).await;
            let get_record = |address| self.get_index_record(address, min_version);
            let record = self.repeat_attempt("index record", get_record).await;
            min_version = record.version;
            self.repeat_attempt("public index", |address| self.get_public_part(address, &record)).await;
            self.repeat_attempt("removals", |address| self.get_removals(address, &record)).await;
            self.draw_offline_period().await;
            self.fetch_pages(&device, &record).await;
        }
    }

    async fn get_index_record(&self, address: String, min_version: Version) -> Option<IndexRecord> {
        let result = self.call(address, INDEX_PATH, String::new(), None).await;
        assert_ne!(result, Err(Some(ErrorCode::NoIndex)), "the ranking rule has an index");
        let signed: SignedIndex = serde_json::from_slice(&result.ok()?).unwrap();
        let (deployment, checkers) = (&self.topology.deployment, &mut *self.checkers.lock());
        let record = signed.verify(deployment).expect("both operators have signed the index");
        checkers.indexes.observe_record(&deployment.get_parameters().learning, record, &checkers.models);
        (record.version >= min_version).then(|| record.clone())
    }

    /// Returns `Some` also if the index has been replaced, after which the SDK starts again.
    async fn get_public_part(&self, address: String, record: &IndexRecord) -> Option<()> {
        match self.call(address, &record.get_public_path(), String::new(), None).await {
            Ok(body) => {
                record.open_public_part(&body).expect("the public part is that of the record");
                Some(())
            }
            Err(code) => (code == Some(ErrorCode::NotFound)).then_some(()),
        }
    }

    /// With the removals, the index must lack exactly the tracks that are removed in some version from its own on.
    async fn get_removals(&self, address: String, record: &IndexRecord) -> Option<()> {
        let body = match self
            .call(address, &SignedRemoval::get_path(record.version, record.version), String::new(), None)
            .await
        {
            Ok(body) => body,
            Err(code) => return (code == Some(ErrorCode::NotFound)).then_some(()),
        };
        let rows = SignedRemoval::open_all(&self.topology.deployment, &body).expect("the removals are signed").rows;
        self.checkers.lock().models.observe_removals(record.version, &rows);
        Some(())
    }

    async fn fetch_pages(&self, device: &Device, record: &IndexRecord) {
        let Service { keys, deployment } = &self.discover_service().await;
        let (catalog, rng) =
            (deployment.get_key_catalog(RequestKind::PageFetch), &mut rand::make_rng::<rand::rngs::ChaCha8Rng>());
        let page_indices = Vec::from_iter((0..20).map(|_| rand::random_range(0..catalog.row_count())));
        let (shares, decoder) = generate_fetch(catalog, &page_indices, rng).unwrap();
        let (request, secret) =
            Request::seal_page_fetch(deployment, keys, &device.key, record.version, shares, rng).unwrap();
        let fetch = async |address| {
            let body =
                match self.call(address, PAGES_PATH, device.token.clone(), Some(request.as_bytes().clone())).await {
                    Ok(body) => body,
                    Err(Some(ErrorCode::NotFound | ErrorCode::KeyExpired | ErrorCode::CatalogGrown)) => return Some(()),
                    Err(code) => {
                        assert_ne!(
                            code.map(ErrorCode::get_outcome),
                            Some(Outcome::Rejected),
                            "a valid page fetch got {code:?}"
                        );
                        return None;
                    }
                };
            let open_pages =
                |record: &IndexRecord| record.open_pages(deployment, &secret, &decoder, &decode(&body).unwrap());
            let (checkers, settings) =
                (&mut *self.checkers.lock(), &self.topology.deployment.get_parameters().learning);
            let record = match open_pages(record) {
                Err(_) if record.is_reissued() => {
                    checkers.indexes.derive_built_record(settings, record.version, &checkers.models)
                }
                _ => record.clone(),
            };
            checkers.indexes.observe_pages(&record, &page_indices, &open_pages(&record).expect("the answer is valid"));
            Some(())
        };
        self.repeat_attempt("page fetch", fetch).await;
    }
}
