//! The leader's primary predicts the round of each segment when it screens it.

use std::collections::VecDeque;
use std::time::Duration;

use duet_control::aggregation::CLAIM_LIFETIME;
use duet_control::{RoundPredictor, ScreenedUpload};
use duet_ledger::{CheckedUpload, Policy, Verdict};
use duet_model::Rule;
use duet_protocol::{Parameters, Round};
use rand::prelude::*;

use crate::fixture::{Keys, LedgerPair, create_upload};

const ROUND_SIZE: u32 = 40;

struct Leader {
    pair: LedgerPair,
    predictor: RoundPredictor,
    upload_count: u64,
    now: Duration,
}

impl Leader {
    fn new(rule: Rule) -> Self {
        let mut parameters = Parameters::new(2000, 2, ROUND_SIZE);
        parameters.learning.rule = rule;
        let mut pair = LedgerPair::new(Keys::with_parameters(parameters), Policy::new(ROUND_SIZE));
        pair.publish_version();
        Self { pair, predictor: RoundPredictor::default(), upload_count: 0, now: Duration::ZERO }
    }

    /// Returns a new segment and its predicted round.
    fn screen_segment(&mut self, upload_count: u64) -> (Vec<CheckedUpload>, Option<Round>) {
        let uploads =
            Vec::from_iter((self.upload_count..).take(upload_count as usize).map(|number| create_upload(number, 0)));
        self.upload_count += upload_count;
        let describe = |&CheckedUpload { id, device, base_version, .. }| ScreenedUpload { id, device, base_version };
        let screened = Vec::from_iter(uploads.iter().map(describe));
        // The chain lowers this size to its maximum.
        (uploads, self.predictor.predict_round(self.now, self.pair.get_chain(), u32::MAX, &screened))
    }

    /// Lists `listed_count` uploads, and returns the predictions of `segment_count` segments of 2 that stay in flight.
    fn list_predictions(&mut self, listed_count: u64, segment_count: usize) -> Vec<Option<u64>> {
        let (uploads, _) = self.screen_segment(listed_count);
        self.pair.submit_uploads(&uploads);
        Vec::from_iter((0..segment_count).map(|_| self.screen_segment(2).1.map(|round| round.0)))
    }
}

#[test]
fn a_segment_that_keeps_its_order_is_predicted_into_the_round_of_its_middle_upload() {
    for seed in 0..20 {
        let (mut leader, rng) = (Leader::new(Rule::BuiltIn), &mut StdRng::seed_from_u64(seed));
        let mut in_flight = VecDeque::new();
        while leader.pair.get_chain().get_open_round() == Round(0) || !in_flight.is_empty() {
            if leader.upload_count < 60 && in_flight.len() < 6 && rng.random_bool(0.6) {
                in_flight.push_back(leader.screen_segment(rng.random_range(1..=5)));
            } else if let Some((uploads, round)) = in_flight.pop_front() {
                let verdict = leader.pair.submit_uploads(&uploads)[uploads.len() / 2];
                assert_eq!(round.map(Verdict::Included), Some(verdict), "seed={seed}");
            }
        }
    }
}

#[test]
fn segments_near_the_seal_are_only_checked_if_that_is_cheap() {
    let (first, second) = (Some(0), Some(1));
    assert_eq!(Leader::new(Rule::BuiltIn).list_predictions(32, 10), [[first; 4].as_slice(), &[second; 6]].concat());
    let expected = [[first; 3].as_slice(), &[None; 4], &[second; 3]].concat();
    assert_eq!(Leader::new(Rule::AppSupplied).list_predictions(32, 10), expected);
}

#[test]
fn nothing_is_predicted_behind_a_whole_round_in_flight() {
    let predictions = Leader::new(Rule::BuiltIn).list_predictions(2, 21);
    assert_eq!(predictions[18..], [Some(0), Some(1), None]);
}

#[test]
fn a_segment_that_is_never_listed_counts_until_its_expiry() {
    for (delay, expected) in [(CLAIM_LIFETIME / 2, Round(1)), (CLAIM_LIFETIME, Round(0))] {
        let mut leader = Leader::new(Rule::BuiltIn);
        leader.list_predictions(32, 4);
        leader.now += delay;
        assert_eq!(leader.screen_segment(2).1, Some(expected), "delay={delay:?}");
    }
}
