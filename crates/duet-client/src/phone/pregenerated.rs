//! Sessions whose keys are generated in advance, so that a load generator does not spend its run on them. A real phone
//! cannot do that, because its update depends on the fetched rows.

use duet_dpf::{Catalog, FetchDecoder, KeyShares};
use duet_protocol::{Deployment, UploadId, Version};

use super::{Phone, create_secret_rng};
use crate::{Error, ErrorCode, FetchedRows, Row, Worker};

/// The keys of one session's fetch and upload. They cannot be cloned, so no two sessions share them.
pub struct SessionKeys {
    row_count: u32,
    fetch_shares: KeyShares,
    decoder: FetchDecoder,
    update_shares: KeyShares,
}

/// The update key of a session whose fetch has been verified.
pub struct UpdateKeys {
    shares: KeyShares,
    base_version: Version,
    tree_holder: Worker,
}

impl SessionKeys {
    /// Generates keys that fetch the indices in `rows` and add their lanes. A row that the fetch omits is not updated.
    pub fn generate(deployment: &Deployment, rows: &[(u32, Row)]) -> Result<Self, Error> {
        let (row_indices, rng) = (Vec::from_iter(rows.iter().map(|(index, _)| *index)), &mut create_secret_rng());
        let (mut fetch_shares, decoder, tree) =
            duet_dpf::generate_session(deployment.get_catalog(), &row_indices, rng)?;
        let (mut update_shares, _) = tree.generate_update(rows, rng)?;
        fetch_shares.public_share.shrink_to_fit();
        update_shares.public_share.shrink_to_fit();
        Ok(Self { row_count: deployment.get_geometry().row_count, fetch_shares, decoder, update_shares })
    }
}

impl Phone {
    /// Does the same as [`Phone::fetch_rows`] with `keys`, but fails after a response that fails verification.
    pub async fn fetch_with_keys(&mut self, keys: SessionKeys) -> Result<(FetchedRows, UpdateKeys), Error> {
        let SessionKeys { row_count, fetch_shares, decoder, update_shares } = keys;
        let take_keys = move |catalog: &Catalog| match catalog.row_count() == row_count {
            true => Ok((fetch_shares, decoder, ())),
            false => Err(duet_dpf::Error::InvalidRowCount(row_count)),
        };
        let (fetch, ()) = &self.seal_fetch_key(None, take_keys).await?;
        let (connection, token) = (&self.connection, self.get_token()?);
        let send = |worker| async move {
            match connection.send_fetch(&worker, token, fetch).await {
                Err(error @ Error::InvalidResponse { .. }) => Ok(Err(error)),
                Err(error) if error.get_code() == Some(ErrorCode::CatalogGrown) => Ok(Err(error)),
                result => result.map(|fetched| Ok((fetched, worker))),
            }
        };
        let (fetched, tree_holder) = self.retry_attempt(None, send).await??;
        let base_version = fetched.version;
        self.fetched_parameters = Some((base_version, fetched.changed_parameters));
        self.raise_min_version(base_version).await?;
        Ok((fetched, UpdateKeys { shares: update_shares, base_version, tree_holder }))
    }

    /// Does the same as [`Phone::prepare_fetched_rows`] with `keys`.
    pub async fn prepare_with_keys(&mut self, keys: UpdateKeys) -> Result<UploadId, Error> {
        let upload_id = self.prepare_shares(keys.base_version, keys.shares).await?;
        self.tree_holder = Some(keys.tree_holder);
        Ok(upload_id)
    }
}
