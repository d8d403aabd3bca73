//! Which worker of each range has the keys of each new segment, and into which round they are evaluated on arrival.

use std::collections::BTreeMap;
use std::time::Duration;

use duet_ledger::{Chain, SegmentId};
use duet_protocol::Round;

use crate::aggregation::CLAIM_LIFETIME;
use crate::{RangeId, WorkerId};

/// An upload that is evaluated into one round and listed in the next costs three evaluations, and one that is checked
/// first and evaluated later about 1.2. So evaluation on arrival stops when the round has room for only this many times
/// the uploads in flight, which leaves room for the later ones that overtake them.
const CLOSING_FACTOR: f64 = 1.5;

#[derive(Default)]
pub(super) struct Claims {
    /// The claimed segments that no assigned batch names yet.
    claims: BTreeMap<(SegmentId, RangeId), Claim>,
    /// The latest round that has been nearly full.
    closing_round: Option<Round>,
}

struct Claim {
    worker: WorkerId,
    upload_count: u32,
    expiry_time: Duration,
}

impl Claims {
    pub(super) fn insert_claim(
        &mut self,
        now: Duration,
        (worker, range): (WorkerId, RangeId),
        segment: SegmentId,
        upload_count: u32,
    ) {
        self.claims.insert((segment, range), Claim { worker, upload_count, expiry_time: now + CLAIM_LIFETIME });
    }

    pub(super) fn find_claimant(&self, segment: SegmentId, range: RangeId) -> Option<WorkerId> {
        self.claims.get(&(segment, range)).map(|claim| claim.worker)
    }

    /// Removes the `used` claims, and those that have expired.
    pub(super) fn remove_claims(&mut self, now: Duration, used: &[(SegmentId, RangeId)]) {
        used.iter().for_each(|key| _ = self.claims.remove(key));
        self.claims.retain(|_, claim| now < claim.expiry_time);
    }

    /// Returns the round that will very likely list an upload that arrives now, if rounds are sealed at `round_size`.
    /// `unclaimed_count` uploads are still being stored and evaluated.
    pub(super) fn predict_round(&mut self, chain: &Chain, round_size: u32, unclaimed_count: u64) -> Option<Round> {
        let round = chain.get_open_round();
        let mut previous_segment = None;
        let segments =
            self.claims.iter().filter(|((segment, _), _)| previous_segment.replace(*segment) != Some(*segment));
        let in_flight_count = unclaimed_count + segments.map(|(_, claim)| u64::from(claim.upload_count)).sum::<u64>();
        let remaining_count = chain.clamp_round_size(round_size).saturating_sub(chain.get_open_upload_count());
        if CLOSING_FACTOR * in_flight_count as f64 >= remaining_count.into() {
            self.closing_round = Some(round);
        }
        (self.closing_round != Some(round) && chain.has_first_pass(round)).then_some(round)
    }
}
