//! The private fetch.

use std::time::Duration;

use duet_dpf::{Catalog, FetchDecoder, KeyShares, SessionTree};
use duet_protocol::Request;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{FetchedTree, Phone, create_secret_rng, wait_for_deadline};
use crate::{Error, ErrorCode, FetchedRows, SealedFetch};

/// Key generation is faster for rows that are close together, and loading the state is slower with more ratings. A fetch
/// is therefore sent 1 to 2 times this long after both start. It is 100 times a key's generation on a server core.
const FETCH_DELAY: Duration = Duration::from_millis(50);

impl Phone {
    /// Privately fetches up to 300 rows, from a version at least as high as any that this phone has seen.
    ///
    /// The rows are verified, and their version is stored before they are returned. After a response that fails
    /// verification, the phone fetches again from another worker with a new key.
    pub async fn fetch_rows(&mut self, row_indices: &[u32]) -> Result<FetchedRows, Error> {
        self.connection.reset_sent_bytes();
        Ok(self.fetch_rows_and_tree(row_indices).await?.0)
    }

    /// The tree of a response that fails verification is dropped with its key.
    pub(super) async fn fetch_rows_and_tree(
        &mut self,
        row_indices: &[u32],
    ) -> Result<(FetchedRows, FetchedTree), Error> {
        let (phone, token) = (&*self, self.get_token()?);
        let (fetch, tree) = self.seal_fetch(row_indices).await?;
        let min_version = fetch.request.get_header().version;
        let reusable_fetch = &Mutex::new(Some((fetch, tree)));
        let send = |worker| async move {
            let fetch = reusable_fetch.lock().take();
            let (fetch, tree) = match fetch {
                Some(fetch) => fetch,
                None => phone.seal_fetch(row_indices).await?,
            };
            match phone.connection.send_fetch(&worker, token, &fetch).await {
                Ok(fetched) => Ok((fetched, FetchedTree::new(tree, worker))),
                Err(error @ Error::InvalidResponse { .. }) => Err(error),
                Err(error) if error.get_code() == Some(ErrorCode::KeyExpired) => {
                    phone.connection.expire_service();
                    Err(Error::ExpiredSealingKey { url: worker.get_url().into() })
                }
                Err(error) => {
                    *reusable_fetch.lock() = Some((fetch, tree));
                    Err(error)
                }
            }
        };
        let (fetched, tree) = self.retry_attempt(None, send).await?;
        if fetched.version > min_version {
            self.raise_min_version(fetched.version).await?;
        }
        self.fetched_rule = Some((fetched.version, self.get_rule(fetched.changed_parameters)));
        Ok((fetched, tree))
    }

    /// Generates and seals a new key, in a time that does not depend on `row_indices`.
    async fn seal_fetch(&self, row_indices: &[u32]) -> Result<(SealedFetch, SessionTree), Error> {
        let row_indices = row_indices.to_vec();
        self.seal_fetch_key(move |catalog| duet_dpf::generate_session(catalog, &row_indices, &mut create_secret_rng()))
            .await
    }

    pub(super) async fn seal_fetch_key<Tree: Send + 'static>(
        &self,
        generate_key: impl FnOnce(&Catalog) -> Result<(KeyShares, FetchDecoder, Tree), duet_dpf::Error> + Send + 'static,
    ) -> Result<(SealedFetch, Tree), Error> {
        let sealing_keys = self.get_sealing_keys().await?;
        let min_delay = FETCH_DELAY.min(*self.options.upload_delay.start());
        let send_at = Instant::now() + rand::random_range(min_delay..=2 * min_delay);
        let (connection, device_key) = (self.connection.clone(), self.device_key.clone());
        let sealing = self.store.read(move |state| {
            let (deployment, rng) = (connection.get_deployment(), &mut create_secret_rng());
            let (shares, decoder, tree) = generate_key(deployment.get_catalog())?;
            let (request, mask_secret) =
                Request::seal_fetch(deployment, &sealing_keys, &device_key, state.min_version, shares, rng)?;
            Ok((SealedFetch { request, mask_secret, decoder }, tree))
        });
        let fetch = sealing.await?;
        wait_for_deadline(send_at).await;
        Ok(fetch)
    }
}
