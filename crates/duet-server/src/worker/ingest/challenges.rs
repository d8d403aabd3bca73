//! Derives the challenges of an upload's two checks from its base version, and computes one range's terms in them.
//!
//! The phone deals the randomness that masks the messages, and deals it once. An upload must therefore meet the same
//! challenges at every worker and in every attempt, so they depend on nothing but co-signed facts about its base version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use duet_control::RangeId;
use duet_control::aggregation::UploadSet;
use duet_dpf::{Challenge, Evaluator, KeyTerms, PartialCheck, RangeChallenge};
use duet_protocol::http::ErrorCode;
use duet_protocol::{Parameters, Request, Round, Version, WorkerSecrets};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout_at};

use super::Ingest;
use super::ack::create_unknown_version_failure;
use super::delegation::Shares;
use crate::api::SecretShare;
use crate::worker::aggregation::{Challenges, SegmentKeys};
use crate::worker::compute::Priority;
use crate::{Failure, Segment};

/// The current verify key and the one before it. Each table has 8 bytes for each row of this worker's range.
const MAX_SPARSITY_CHALLENGES: usize = 2;
/// Each has about 130 KB, and 4 bytes for each public checked row. An older one takes about 1 ms to derive again.
const MAX_RANGE_CHALLENGES: usize = 8;
/// How long an upload waits for this worker to learn of its base version.
const VERSION_TIMEOUT: Duration = Duration::from_secs(3);

/// The recent challenges of both checks.
#[derive(Default)]
pub(super) struct ChallengeCaches {
    /// By the index of the verify key and this worker's range.
    sparsity: Cache<(u64, RangeId), Challenge, MAX_SPARSITY_CHALLENGES>,
    /// By the base version and its encoded parameters. A helper's status can show a change whose block is then voided.
    range: Cache<(Version, Vec<u8>, bool), RangeChallenge, MAX_RANGE_CHALLENGES>,
}

impl ChallengeCaches {
    pub(super) fn clear(&self) {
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
    async fn decode_keys(
        self: &Arc<Self>,
        segment: &Segment,
        shares: Shares,
        evaluator: Arc<Evaluator>,
    ) -> Result<SegmentKeys, Failure> {
        let segment = segment.clone();
        let decode = move |ingest: &Self| {
            let (catalog, party) = (evaluator.catalog(), ingest.identity.party);
            let uploads = segment.split_uploads(&ingest.identity.deployment)?;
            ensure!(
                shares.len() == uploads.len(),
                "the segment has {} uploads and {} shares",
                uploads.len(),
                shares.len()
            );
            let keys = shares.par_iter().zip(uploads).map(|(share, upload)| {
                let public_share = Request::get_update_share(catalog, &upload);
                share.as_ref().map(|(_, share)| share.decode_key(catalog, party, public_share)).transpose()
            });
            Ok(SegmentKeys::new(keys.collect::<Result<_, _>>()?, &ingest.faults))
        };
        let keys = self.compute.run_with(self, Priority::Check, decode).await;
        keys.map_err(|error| Failure::from_outage("a worker cannot check uploads", error))
    }

    /// Evaluates the uploads of `segment` that have `shares` into the accumulator of `round`. Returns their keys, and the terms
    /// of `range` in the checks of each.
    pub(super) async fn check_range(
        self: &Arc<Self>,
        segment: &Segment,
        shares: Shares,
        range: RangeId,
        round: Option<Round>,
    ) -> Result<(SegmentKeys, Vec<PartialCheck>), Failure> {
        let evaluator = self.get_evaluator(range)?;
        let base_versions = shares.iter().enumerate().filter_map(|(index, share)| Some((index, share.as_ref()?.0)));
        let base_versions = Vec::from_iter(base_versions);
        let keys = self.decode_keys(segment, shares, evaluator.clone()).await?;
        let mut groups = BTreeMap::new();
        for (index, version) in base_versions {
            let sparsity = self.get_sparsity_challenge(version, range).await?;
            let (mask, challenges) = groups
                .entry(WorkerSecrets::get_verify_key_index(version))
                .or_insert((0, Challenges { evaluator: evaluator.clone(), sparsity, range: Vec::new() }));
            *mask |= 1 << index;
            challenges.range.push(self.get_range_challenge(version).await?);
        }
        // An accumulator takes all keys of a segment in one pass, and a pass has one sparsity challenge.
        let round = round.filter(|_| groups.len() == 1);
        let mut all_parts = BTreeMap::new();
        for (mask, challenges) in groups.into_values() {
            let uploads = UploadSet { segment: segment.id, mask };
            let parts = self.first_pass.check_uploads(round, challenges, uploads, keys.clone()).await;
            // The error may be that of a damaged challenge.
            let parts = parts.inspect_err(|_| self.challenges.clear());
            let parts = parts.map_err(|error| Failure::from_outage("a worker cannot check uploads", error))?;
            all_parts.extend(uploads.list_indices().zip(parts));
        }
        Ok((keys, all_parts.into_values().collect()))
    }

    /// Returns the terms of each upload's secret share in its checks. An element has the upload's bytes and its base version.
    pub(super) async fn compute_key_terms(
        self: &Arc<Self>,
        uploads: Vec<(Bytes, (Version, SecretShare))>,
    ) -> Result<Vec<KeyTerms>, Failure> {
        let (secrets, mut challenges) = (self.keyring.get_secrets()?, BTreeMap::new());
        for version in BTreeSet::from_iter(uploads.iter().map(|(_, (version, _))| *version)) {
            let verify_key = secrets.derive_verify_key(&self.identity.deployment, version);
            challenges.insert(version, (verify_key, self.get_range_challenge(version).await?));
        }
        let compute = move |ingest: &Self| {
            let (catalog, party) = (ingest.identity.deployment.get_catalog(), ingest.identity.party);
            let compute_terms = |(upload, (version, share)): &(Bytes, (Version, SecretShare))| {
                let ((verify_key, range), public_share) =
                    (&challenges[version], Request::get_update_share(catalog, upload));
                share.compute_terms(|share| KeyTerms::new(catalog, party, (public_share, share), &verify_key.0, range))
            };
            uploads.iter().map(compute_terms).collect::<Result<_, _>>()
        };
        let terms =
            self.compute.run_with(self, Priority::Check, compute).await.inspect_err(|_| self.challenges.clear());
        terms.map_err(|error| Failure::from_outage("a worker cannot check uploads", error))
    }

    pub(super) fn get_evaluator(&self, range: RangeId) -> Result<Arc<Evaluator>, Failure> {
        self.evaluators
            .get_evaluator(range)
            .map_err(|error| Failure::from_outage("a worker cannot check uploads", error))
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

    /// Keeps only the challenges of this worker's own range.
    pub(super) async fn get_sparsity_challenge(
        self: &Arc<Self>,
        version: Version,
        range: RangeId,
    ) -> Result<Arc<Challenge>, Failure> {
        let verify_key = self.keyring.get_secrets()?.derive_verify_key(&self.identity.deployment, version);
        let (evaluator, own_range) = (self.get_evaluator(range)?, self.view.get_range());
        let prepare = move |_: &Self| Arc::new(evaluator.prepare_challenge(&verify_key.0));
        self.challenges.sparsity.0.lock().retain(|(_, cached_range), _| *cached_range == own_range);
        let key = (WorkerSecrets::get_verify_key_index(version), range);
        let cell = if range == own_range { self.challenges.sparsity.get_cell(key) } else { Cell::default() };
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
        let mut parameters = deployment.get_parameters().apply_changes(Some(status.parameters));
        parameters.resolve_checked_rows(version, status.full_check_version);
        if status.awaits_app_rule {
            // An upload may have met another challenge before. This one has no limits, so it uses none of the phone's transfers.
            parameters.learning.rule = duet_model::Rule::AppSupplied;
        }
        let sums_cells = version >= status.full_check_version;
        let cell = self.challenges.range.get_cell((version, duet_protocol::encode(&parameters), sums_cells));
        cell.get_or_try_init(|| self.derive_range_challenge(version, parameters, sums_cells, deadline)).await.cloned()
    }

    async fn derive_range_challenge(
        self: &Arc<Self>,
        version: Version,
        parameters: Parameters,
        sums_cells: bool,
        deadline: Instant,
    ) -> Result<Arc<RangeChallenge>, Failure> {
        let public_rows = if parameters.get_range_limits().is_none() || parameters.is_every_row_checked() {
            Vec::new()
        } else {
            let public_rows = timeout_at(deadline, self.widths.gather_checked_rows(version)).await.map_err(|_| {
                Failure::new(ErrorCode::UnknownVersion, format!("a worker has not loaded version {version}"))
            })?;
            public_rows?.ok_or_else(|| create_late_check_failure(version))?
        };
        let secret = self.keyring.get_secrets()?.derive_range_secret(&self.identity.deployment, version);
        let derive = move |ingest: &Self| {
            parameters.create_range_challenge(
                ingest.identity.deployment.get_catalog(),
                &secret.0,
                public_rows,
                sums_cells,
            )
        };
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
        let newest = cache.get_cell((10_000, RangeId::WHOLE));
        (0..10_000).for_each(|index| _ = cache.get_cell((index, RangeId::WHOLE)));
        assert!(Arc::ptr_eq(&newest, &cache.get_cell((10_000, RangeId::WHOLE))));
        assert_eq!(cache.0.lock().len(), MAX_SPARSITY_CHALLENGES);
    }
}
