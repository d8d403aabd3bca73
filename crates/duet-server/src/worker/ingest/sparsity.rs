//! Starts this operator's half of the sparsity check. `upload` finishes it on the leader, and `relay` on the helper.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use duet_dpf::{Challenge, CheckState, UpdateKey};
use duet_protocol::{Version, WorkerSecrets};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::Ingest;
use crate::Failure;
use crate::worker::compute::Priority;

/// The current verify key and the one before it. Each table has 8 bytes a row.
const MAX_CHALLENGES: usize = 2;

/// The challenge of each recent verify key, by the key's index.
#[derive(Default)]
pub(crate) struct ChallengeCache(Mutex<BTreeMap<u64, Arc<OnceLock<Challenge>>>>);

impl ChallengeCache {
    /// Returns the cell for the challenge of `base_version`. Only the newest are kept, so that uploads with old base
    /// versions cannot evict the table that all others need.
    fn get_cell(&self, base_version: Version) -> Arc<OnceLock<Challenge>> {
        let mut challenges = self.0.lock();
        let cell = challenges.entry(WorkerSecrets::get_verify_key_index(base_version)).or_default().clone();
        if challenges.len() > MAX_CHALLENGES {
            challenges.pop_first();
        }
        cell
    }
}

impl Ingest {
    /// Runs this operator's half of the sparsity check on each key, given with its base version.
    pub(crate) async fn start_checks(
        self: &Arc<Self>,
        keys: Vec<(Version, UpdateKey)>,
    ) -> Result<Vec<CheckState>, Failure> {
        let secrets = self.keyring.get_secrets()?.clone();
        let check = move |ingest: &Self| {
            let check_one = |(version, key): &(Version, UpdateKey)| {
                let cell = ingest.challenges.get_cell(*version);
                let challenge = cell.get_or_init(|| {
                    ingest
                        .evaluator
                        .prepare_challenge(&secrets.derive_verify_key(&ingest.identity.deployment, *version).0)
                });
                ingest.evaluator.start_checks(challenge, std::slice::from_ref(key))
            };
            keys.par_iter().flat_map_iter(check_one).collect()
        };
        Ok(self.compute.run_with(self, Priority::Check, check).await)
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
