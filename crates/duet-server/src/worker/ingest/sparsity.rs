//! Starts this operator's half of the sparsity check. `upload` finishes it on the leader, and `relay` on the helper.

use std::collections::BTreeMap;
use std::sync::Arc;

use duet_control::aggregation::UploadSet;
use duet_dpf::{Challenge, CheckState};
use duet_ledger::SegmentId;
use duet_protocol::{Round, Version, WorkerSecrets};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::Ingest;
use crate::Failure;
use crate::worker::aggregation::SegmentKeys;
use crate::worker::compute::Priority;

/// The current verify key and the one before it. Each table has 8 bytes a row.
const MAX_CHALLENGES: usize = 2;

type ChallengeCell = Arc<OnceCell<Arc<Challenge>>>;

/// The challenge of each recent verify key, by the key's index.
#[derive(Default)]
pub(crate) struct ChallengeCache(Mutex<BTreeMap<u64, ChallengeCell>>);

impl ChallengeCache {
    /// Returns the cell for the challenge of `base_version`. Only the newest are kept, so that uploads with old base
    /// versions cannot evict the table that all others need.
    fn get_cell(&self, base_version: Version) -> ChallengeCell {
        let mut challenges = self.0.lock();
        let cell = challenges.entry(WorkerSecrets::get_verify_key_index(base_version)).or_default().clone();
        if challenges.len() > MAX_CHALLENGES {
            challenges.pop_first();
        }
        cell
    }
}

impl Ingest {
    /// Starts the check of each open key of `segment`, and evaluates the keys into the accumulator of `round`.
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
            groups.entry(WorkerSecrets::get_verify_key_index(version)).or_insert((version, 0)).1 |= 1 << index;
        }
        // An accumulator takes all keys of a segment in one pass, and a pass has one challenge.
        let round = round.filter(|_| groups.len() == 1);
        let mut checks = vec![None; base_versions.len()];
        for (version, mask) in groups.into_values() {
            let (challenge, uploads) = (self.get_challenge(version).await?, UploadSet { segment, mask });
            let states = self.first_pass.check_uploads(round, challenge, uploads, keys.clone()).await;
            let states = states.map_err(|error| Failure::from_outage("a worker cannot check uploads", error))?;
            uploads.list_indices().zip(states).for_each(|(index, state)| checks[index] = Some(state));
        }
        Ok(checks)
    }

    pub(super) async fn get_challenge(self: &Arc<Self>, base_version: Version) -> Result<Arc<Challenge>, Failure> {
        let verify_key = self.keyring.get_secrets()?.derive_verify_key(&self.identity.deployment, base_version);
        let prepare = move |ingest: &Self| Arc::new(ingest.evaluator.prepare_challenge(&verify_key.0));
        let cell = self.challenges.get_cell(base_version);
        Ok(cell.get_or_init(|| self.compute.run_with(self, Priority::Check, prepare)).await.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_base_versions_do_not_evict_the_newest_challenge() {
        let cache = ChallengeCache::default();
        let newest = cache.get_cell(Version(10_000));
        (0..10_000).for_each(|version| _ = cache.get_cell(Version(version)));
        assert!(Arc::ptr_eq(&newest, &cache.get_cell(Version(10_001))));
        assert_eq!(cache.0.lock().len(), MAX_CHALLENGES);
    }
}
