//! The private fetch.

use std::sync::Arc;
use std::time::Duration;

use duet_dpf::{Catalog, FetchDecoder, KeyShares};
use duet_protocol::{Request, RequestKind, Version};
use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::validation::{check_row_indices, validate_row_indices};
use super::{FetchedTree, Phone, create_secret_rng, wait_for_deadline};
use crate::{Error, ErrorCode, FetchedRows, SealedFetch, Worker};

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

    pub(super) async fn fetch_rows_and_tree(
        &mut self,
        row_indices: &[u32],
    ) -> Result<(FetchedRows, FetchedTree), Error> {
        validate_row_indices(row_indices.iter().copied())?;
        let (phone, token) = (&*self, self.get_token()?);
        let seal = || {
            let mut row_indices = row_indices.to_vec();
            phone.seal_fetch_key(None, move |catalog| {
                row_indices.retain(|index| *index < catalog.row_count());
                duet_dpf::generate_session(catalog, &row_indices, &mut create_secret_rng())
            })
        };
        let send = |worker: Worker, fetch: Arc<SealedFetch>| async move {
            let fetched = phone.connection.send_fetch(&worker, token, &fetch).await?;
            Ok((fetched, worker, fetch.request.get_header().version))
        };
        let ((fetched, worker, min_version), tree) = self.repeat_fetch(seal, send).await?;
        if fetched.version > min_version {
            self.raise_min_version(fetched.version).await?;
        }
        self.fetched_parameters = Some((fetched.version, fetched.changed_parameters));
        let row_count = self.connection.derive_geometry(fetched.changed_parameters).row_count;
        check_row_indices(row_count, row_indices.iter().copied())?;
        Ok((fetched, FetchedTree::new(tree, worker)))
    }

    /// Repeats `send` with a key from `seal`. After a response that fails verification, it drops that key with its tree.
    pub(super) async fn repeat_fetch<T, Tree, SealFuture, SendFuture>(
        &self,
        seal: impl Fn() -> SealFuture,
        send: impl Fn(Worker, Arc<SealedFetch>) -> SendFuture,
    ) -> Result<(T, Tree), Error>
    where
        SealFuture: Future<Output = Result<(SealedFetch, Tree), Error>>,
        SendFuture: Future<Output = Result<T, Error>>,
    {
        let create_fetch = &|| seal().map_ok(|(fetch, tree)| (Arc::new(fetch), tree));
        let (reusable_fetch, send) = (&Mutex::new(Some(create_fetch().await?)), &send);
        let attempt = |worker: Worker| async move {
            let fetch = reusable_fetch.lock().take();
            let (fetch, tree) = match fetch {
                Some(fetch) => fetch,
                None => create_fetch().await?,
            };
            match send(worker.clone(), fetch.clone()).await {
                Ok(value) => Ok((value, tree)),
                Err(error @ Error::InvalidResponse { .. }) => Err(error),
                Err(error) if error.get_code() == Some(ErrorCode::KeyExpired) => {
                    self.connection.expire_service();
                    Err(Error::ExpiredSealingKey { url: worker.get_url().into() })
                }
                Err(error) if error.get_code() == Some(ErrorCode::CatalogGrown) => {
                    self.connection.expire_service();
                    Err(error)
                }
                Err(error) => {
                    *reusable_fetch.lock() = Some((fetch, tree));
                    Err(error)
                }
            }
        };
        self.retry_attempt(None, attempt).await
    }

    /// Generates and seals a new key, in a time that does not depend on its rows. With `index_version` it is a page fetch.
    pub(super) async fn seal_fetch_key<Tree: Send + 'static>(
        &self,
        index_version: Option<Version>,
        generate_key: impl FnOnce(&Catalog) -> Result<(KeyShares, FetchDecoder, Tree), duet_dpf::Error> + Send + 'static,
    ) -> Result<(SealedFetch, Tree), Error> {
        let sealing_keys = self.get_sealing_keys().await?;
        let min_delay = FETCH_DELAY.min(*self.options.upload_delay.start());
        let send_at = Instant::now() + rand::random_range(min_delay..=2 * min_delay);
        let (connection, device_key) = (self.connection.clone(), self.device_key.clone());
        let sealing = self.store.read(move |state| {
            let (deployment, rng) = (&*connection.get_current_deployment(), &mut create_secret_rng());
            let kind = if index_version.is_some() { RequestKind::PageFetch } else { RequestKind::Fetch };
            let (shares, decoder, tree) = generate_key(deployment.get_key_catalog(kind))?;
            let (request, mask_secret) = match index_version {
                Some(version) => {
                    Request::seal_page_fetch(deployment, &sealing_keys, &device_key, version, shares, rng)?
                }
                None => Request::seal_fetch(deployment, &sealing_keys, &device_key, state.min_version, shares, rng)?,
            };
            Ok((SealedFetch { request, mask_secret, decoder }, tree))
        });
        let fetch = sealing.await?;
        wait_for_deadline(send_at).await;
        Ok(fetch)
    }
}
