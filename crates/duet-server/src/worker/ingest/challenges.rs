//! Derives the challenges of an upload's two checks from its base version, and starts this operator's half of them.
//!
//! The phone deals the randomness that masks the messages, and deals it once. An upload must therefore meet the same
//! challenges at every worker and in every attempt, so they depend on nothing but co-signed facts about its base version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use duet_control::aggregation::UploadSet;
use duet_dpf::{Challenge, CheckState, RangeChallenge};
use duet_ledger::SegmentId;
use duet_protocol::http::ErrorCode;
use duet_protocol::{MutableParameters, Request, Round, Version, WorkerSecrets};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout_at};

use super::Ingest;
use super::ack::create_unknown_version_failure;
use crate::api::SecretShare;
use crate::worker::aggregation::{Challenges, SegmentKeys};
use crate::worker::compute::Priority;
use crate::{Failure, Segment};

/// The current verify key and the one before it. Each table has 8 bytes a row.
const MAX_SPARSITY_CHALLENGES: usize = 2;
/// Each has about 130 KB, and 4 bytes for each public checked row. An older one takes about 1 ms to derive again.
const MAX_RANGE_CHALLENGES: usize = 8;
/// How long an upload waits for this worker to learn of its base version.
const VERSION_TIMEOUT: Duration = Duration::from_secs(3);

/// The recent challenges of both checks.
#[derive(Default)]
pub(super) struct ChallengeCaches {
    /// By the index of the verify key.
    sparsity: Cache<u64, Challenge, MAX_SPARSITY_CHALLENGES>,
    /// By the base version and its encoded parameters. A helper's status can show a change whose block is then voided.
    range: Cache<(Version, Vec<u8>), RangeChallenge, MAX_RANGE_CHALLENGES>,
}

impl ChallengeCaches {
    fn clear(&self) {
        self.sparsity.0.lock().clear();
        self.range.0.lock().clear();
    }
}

/// Keeps the `N` highest keys, so that uploads with old base versions cannot evict what all others need.
struct Cache<K, V, const N: usize>(Mutex<BTreeMap<K, Cell<V>>>);

type Cell<V> = Arc<OnceCell<Arc<V>>>;

impl<K, V, const N: usize> Default for Cache<K, V, N> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V, const N: usize> Cache<K, V, N> {
    fn get_cell(&self, key: K) -> Cell<V> {
        let mut cells = self.0.lock();
        let cell = cells.entry(key).or_default().clone();
        if cells.len() > N {
            cells.pop_first();
        }
        cell
    }
}

impl Ingest {
    /// Decodes the key of each upload of `segment` that has one of `shares`.
    pub(super) async fn decode_keys(
        self: &Arc<Self>,
        segment: &Segment,
        shares: Vec<Option<SecretShare>>,
    ) -> Result<SegmentKeys, Failure> {
        let segment = segment.clone();
        let decode = move |ingest: &Self| {
            let (catalog, party) = (ingest.evaluator.catalog(), ingest.identity.party);
            let uploads = segment.split_uploads(&ingest.identity.deployment)?;
            ensure!(
                shares.len() == uploads.len(),
                "the segment has {} uploads and {} shares",
                uploads.len(),
                shares.len()
            );
            let keys = shares.par_iter().zip(uploads).map(|(share, upload)| {
                let public_share = &upload[Request::locate_update_share(catalog)];
                share.as_ref().map(|share| share.decode_key(catalog, party, public_share)).transpose()
            });
            Ok(SegmentKeys::new(keys.collect::<Result<_, _>>()?, &ingest.faults))
        };
        let keys = self.compute.run_with(self, Priority::Check, decode).await;
        keys.map_err(|error| Failure::from_outage("a worker cannot check uploads", error))
    }

    /// Starts the checks of each open key of `segment`, and evaluates the keys into the accumulator of `round`.
    /// `base_versions` and the result have one element for each upload.
    pub(super) async fn start_checks(
        self: &Arc<Self>,
        (segment, keys): (SegmentId, &SegmentKeys),
        base_versions: &[Option<Version>],
        round: Option<Round>,
    ) -> Result<Vec<Option<CheckState>>, Failure> {
        let mut groups = BTreeMap::new();
        for (index, version) in
            base_versions.iter().enumerate().filter_map(|(index, version)| Some((index, (*version)?)))
        {
            let sparsity = self.get_sparsity_challenge(version).await?;
            let (mask, challenges) = groups
                .entry(WorkerSecrets::get_verify_key_index(version))
                .or_insert((0, Challenges { sparsity, range: Vec::new() }));
            *mask |= 1 << index;
            challenges.range.push(self.get_range_challenge(version).await?);
        }
        // An accumulator takes all keys of a segment in one pass, and a pass has one sparsity challenge.
        let round = round.filter(|_| groups.len() == 1);
        let mut checks = vec![None; base_versions.len()];
        for (mask, challenges) in groups.into_values() {
            let uploads = UploadSet { segment, mask };
            let states = self.first_pass.check_uploads(round, challenges, uploads, keys.clone()).await;
            // The error may be that of a damaged challenge.
            let states = states.inspect_err(|_| self.challenges.clear());
            let states = states.map_err(|error| Failure::from_outage("a worker cannot check uploads", error))?;
            uploads.list_indices().zip(states).for_each(|(index, state)| checks[index] = Some(state));
        }
        Ok(checks)
    }

    /// Returns the fingerprint of the range challenge of each of `versions`.
    pub(super) async fn list_fingerprints(
        self: &Arc<Self>,
        versions: &[Version],
    ) -> Result<BTreeMap<Version, [u8; 16]>, Failure> {
        let mut fingerprints = BTreeMap::new();
        for &version in BTreeSet::from_iter(versions) {
            fingerprints.insert(version, self.get_range_challenge(version).await?.get_fingerprint());
        }
        Ok(fingerprints)
    }

    pub(super) async fn get_sparsity_challenge(self: &Arc<Self>, version: Version) -> Result<Arc<Challenge>, Failure> {
        let verify_key = self.keyring.get_secrets()?.derive_verify_key(&self.identity.deployment, version);
        let prepare = move |ingest: &Self| Arc::new(ingest.evaluator.prepare_challenge(&verify_key.0));
        let cell = self.challenges.sparsity.get_cell(WorkerSecrets::get_verify_key_index(version));
        Ok(cell.get_or_init(|| self.compute.run_with(self, Priority::Check, prepare)).await.clone())
    }

    /// Returns a refusal if this worker does not know the parameters and the checked rows of `version`.
    pub(super) async fn get_range_challenge(
        self: &Arc<Self>,
        version: Version,
    ) -> Result<Arc<RangeChallenge>, Failure> {
        let deadline = Instant::now() + VERSION_TIMEOUT;
        // Once the round before `version` is sealed, its parameters are those of the open round unless a change follows it.
        let status = timeout_at(deadline, self.view.wait_for_status(|status| status.open_round.0 >= version.0)).await;
        let status = status.map_err(|_| create_unknown_version_failure(version))?;
        if version < status.min_base_version {
            return Err(create_late_check_failure(version));
        }
        // A key of this worker's geometry must not enter a round of another.
        let deployment = &self.identity.deployment;
        if deployment.get_first_parameters().apply_changes(Some(status.parameters)).get_geometry()
            != deployment.get_geometry()
        {
            return Err(create_unknown_version_failure(version));
        }
        let cell = self.challenges.range.get_cell((version, duet_protocol::encode(&status.parameters)));
        cell.get_or_try_init(|| self.derive_range_challenge(version, status.parameters, deadline)).await.cloned()
    }

    async fn derive_range_challenge(
        self: &Arc<Self>,
        version: Version,
        parameters: MutableParameters,
        deadline: Instant,
    ) -> Result<Arc<RangeChallenge>, Failure> {
        let parameters = self.identity.deployment.get_parameters().apply_changes(Some(parameters));
        let public_rows = if parameters.get_range_limits().is_none() || parameters.is_every_row_checked() {
            Vec::new()
        } else {
            let public_rows = timeout_at(deadline, self.widths.wait_for_checked_rows(version)).await.map_err(|_| {
                Failure::new(ErrorCode::UnknownVersion, format!("a worker has not loaded version {version}"))
            })?;
            public_rows.ok_or_else(|| create_late_check_failure(version))?
        };
        let secret = self.keyring.get_secrets()?.derive_range_secret(&self.identity.deployment, version);
        let derive =
            move |ingest: &Self| parameters.create_range_challenge(ingest.evaluator.catalog(), &secret.0, public_rows);
        Ok(Arc::new(self.compute.run_with(self, Priority::Check, derive).await))
    }
}

/// The leader answers the next attempt of such an upload by its ID, without a check.
fn create_late_check_failure(version: Version) -> Failure {
    Failure::new(ErrorCode::Unavailable, format!("version {version} has become too old during the check of an upload"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_base_versions_do_not_evict_the_newest_challenge() {
        let cache = ChallengeCaches::default().sparsity;
        let newest = cache.get_cell(10_000);
        (0..10_000).for_each(|index| _ = cache.get_cell(index));
        assert!(Arc::ptr_eq(&newest, &cache.get_cell(10_000)));
        assert_eq!(cache.0.lock().len(), MAX_SPARSITY_CHALLENGES);
    }
}
