//! An HPKE key stays needed for as long as a listed upload may use it, and no longer.

use duet_control::{KeySchedule, MAX_EPOCH_LEAD};
use duet_ledger::{SegmentId, Verdict};
use duet_protocol::{Day, SealingKeyId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{LedgerPair, create_digest, create_upload};

#[test]
fn no_unpublished_upload_loses_its_key_and_every_expired_key_is_retired() {
    for seed in 0..20 {
        let (mut rng, mut pair) = (StdRng::seed_from_u64(seed), LedgerPair::with_initial_version(3));
        let (mut schedule, mut today) = (KeySchedule::default(), Day(100));
        let (mut in_flight, mut listed) = (Vec::new(), Vec::new());
        for step in 0..300 {
            let window = schedule.advance_window(today, Day(0), Some(pair.get_chain()));
            let next_version = pair.get_chain().get_next_version();
            listed.retain(|(version, _)| *version >= next_version);
            assert!(listed.iter().all(|(_, id)| window.needs_key(*id)), "seed {seed}, step {step}");
            match rng.random_range(0..40) {
                0 => schedule = KeySchedule::default(),
                1..4 => today = today.add_days(1),
                4..10 => {
                    let epoch = pair.get_chain().get_epoch() + MAX_EPOCH_LEAD;
                    let segment = SegmentId { epoch, hash: create_digest(1000 + step) };
                    let submission =
                        pair.keys.sign_submission(segment, &[create_upload(1000 + step, next_version.0 - 1)]);
                    in_flight.push((submission, SealingKeyId::new(window.first_accepted, [0; 10])));
                }
                10..17 if !in_flight.is_empty() => {
                    let (submission, id) = in_flight.swap_remove(rng.random_range(0..in_flight.len()));
                    if let [Verdict::Included(round)] = pair.commit_submission(submission)[..] {
                        listed.push((round.get_output_version(), id));
                    }
                }
                17..20 if pair.create_publication().is_some() => pair.publish_version(),
                _ => pair.advance_epoch(),
            }
        }
        for _ in 0..20 {
            if pair.create_publication().is_none() {
                pair.fill_round();
            }
            pair.publish_version();
            pair.advance_epoch();
            schedule.advance_window(today, Day(0), Some(pair.get_chain()));
        }
        let window = schedule.get_window();
        assert_eq!(window.first_needed, Some(today.add_days(1)), "seed {seed}");
        assert!(!window.needs_key(SealingKeyId::default()));
    }
}

#[test]
fn a_key_is_not_accepted_again_once_its_deletion_has_started() {
    let (mut pair, mut schedule) = (LedgerPair::with_initial_version(3), KeySchedule::default());
    let (today, fast_day, first_expiry) = (Day(100), Day(104), Day(105));
    while schedule.advance_window(fast_day, Day(0), Some(pair.get_chain())).first_needed.is_none() {
        assert!(!schedule.start_deletion(first_expiry));
        pair.advance_epoch();
    }
    assert!(!schedule.start_deletion(first_expiry.add_days(1)));
    assert!(schedule.start_deletion(first_expiry));
    let window = schedule.advance_window(today, Day(0), Some(pair.get_chain()));
    assert!(!window.accepts_key(SealingKeyId::new(fast_day, [0; 10])));
    assert_eq!(window.advertised, first_expiry);
}

mod known_issues {
    use super::*;

    /// Phones refuse a key that expires more than 5 days ahead.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "phones refuse the advertised key")]
    fn phones_accept_the_key_after_a_deletion_under_both_operators_fast_clocks() {
        let (today, first_undeleted) = (Day(100), Day(131));
        let window = KeySchedule::default().advance_window(today, first_undeleted, None);
        assert!(window.advertised <= today.add_days(5), "phones refuse the advertised key");
    }

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "phones refuse the advertised key")]
    fn phones_accept_the_key_of_an_operator_whose_clocks_are_three_days_ahead() {
        let window = KeySchedule::default().advance_window(Day(103), Day(0), None);
        assert!(window.advertised <= Day(100).add_days(5), "phones refuse the advertised key");
    }
}
