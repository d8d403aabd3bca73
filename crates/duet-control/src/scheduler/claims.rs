//! Which worker of each range has the keys of each new segment.

use std::collections::BTreeMap;
use std::time::Duration;

use duet_ledger::SegmentId;

use crate::aggregation::CLAIM_LIFETIME;
use crate::{RangeId, WorkerId};

#[derive(Default)]
pub(super) struct Claims {
    /// The claimed segments that no assigned batch names yet.
    claims: BTreeMap<(SegmentId, RangeId), Claim>,
}

struct Claim {
    worker: WorkerId,
    expiry_time: Duration,
}

impl Claims {
    pub(super) fn insert_claim(&mut self, now: Duration, (worker, range): (WorkerId, RangeId), segment: SegmentId) {
        self.claims.insert((segment, range), Claim { worker, expiry_time: now + CLAIM_LIFETIME });
    }

    pub(super) fn find_claimant(&self, segment: SegmentId, range: RangeId) -> Option<WorkerId> {
        self.claims.get(&(segment, range)).map(|claim| claim.worker)
    }

    /// Removes the `used` claims, and those that have expired.
    pub(super) fn remove_claims(&mut self, now: Duration, used: &[(SegmentId, RangeId)]) {
        used.iter().for_each(|key| _ = self.claims.remove(key));
        self.claims.retain(|_, claim| now < claim.expiry_time);
    }
}
