//! Detects that the operators have computed different contents for one version.

use std::time::Duration;

use duet_ledger::Attestation;

use crate::TIMING;

/// Holds the latest pair of attestations if they differ, and when that pair was first seen or last reported.
#[derive(Default)]
pub(super) struct MismatchDetector(Option<([Attestation; 2], Duration)>);

impl MismatchDetector {
    /// Records both operators' attestations, or `None` if either has none or its ledger may be behind. Returns whether to
    /// report a mismatch, which is once in each `mismatch_delay` for which the same two have differed.
    pub(super) fn record_attestations(&mut self, now: Duration, attestations: Option<[Attestation; 2]>) -> bool {
        let earlier = self.0.take();
        let Some(attestations) = attestations.filter(|[own, peer]| own != peer) else { return false };
        let start_time = earlier.filter(|(pair, _)| *pair == attestations).map_or(now, |(_, time)| time);
        let is_due = now - start_time >= TIMING.mismatch_delay;
        self.0 = Some((attestations, if is_due { now } else { start_time }));
        is_due
    }
}

#[cfg(test)]
mod tests {
    use duet_protocol::Digest;

    use super::*;

    #[test]
    fn only_a_lasting_mismatch_of_the_same_attestations_is_reported() {
        let (mut detector, mut now) = (MismatchDetector::default(), Duration::ZERO);
        // Each step is the seconds since the last one, the two attestations, and whether a report is expected.
        let equal = [(0, Some([1, 1]), false), (60, Some([1, 1]), false)];
        let changing =
            [(0, Some([1, 2]), false), (60, Some([3, 2]), false), (4, None, false), (4, Some([3, 2]), false)];
        let lasting =
            [(4, Some([3, 2]), false), (1, Some([3, 2]), true), (4, Some([3, 2]), false), (1, Some([3, 2]), true)];
        for (index, (seconds, bytes, expected)) in equal.into_iter().chain(changing).chain(lasting).enumerate() {
            now += Duration::from_secs(seconds);
            let attestations = bytes.map(|bytes| bytes.map(|byte| Attestation(Digest([byte; 32]))));
            assert_eq!(detector.record_attestations(now, attestations), expected, "step {index}");
        }
    }
}
