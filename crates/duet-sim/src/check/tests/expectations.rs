//! The checks of a scenario's `[expect]` table.

use duet_local::{NodeId, NodeRole};

use super::*;
use crate::scenario::tests::parse_tables;

#[test]
fn a_slow_or_missing_refusal_is_found() {
    let refused = AttemptResult::Refused(Some(ErrorCode::Unavailable));
    for (expected, start_us, end_us, result) in [
        (&[][..], 3_000_000, 4_000_000, refused),
        (&[], 1_500_000, 2_500_000, AttemptResult::Unknown),
        (&["expect_max_refusal_seconds"], 3_000_000, 5_000_001, refused),
        (&["expect_max_refusal_seconds"], 3_000_001, 4_000_000, AttemptResult::Unknown),
    ] {
        assert_violations(expected, |evidence| {
            evidence.expectations.max_refusal_seconds = Some(2.0);
            add_outage(evidence, 1_000_000, 9_000_000);
            add_upload(&mut evidence.history, UploadKind::Valid, create_interval(2_000_000), refused);
            add_upload(&mut evidence.history, UploadKind::Valid, Interval { start_us, end_us }, result);
        });
    }
    assert_violations(&["expect_max_refusal_seconds"], |evidence| {
        evidence.expectations.max_refusal_seconds = Some(2.0)
    });
}

#[test]
fn a_missing_error_code_is_found() {
    assert_violations(&["expect_error_codes"], |evidence| {
        evidence.expectations.error_codes = vec![ErrorCode::DiskFull]
    });
}

#[test]
fn a_delay_is_found_only_beyond_its_limit() {
    type Change = fn(&mut History);
    let cases: [(&[&str], Change); 5] = [
        (&["expect_max_publish_seconds"], |history| _ = history.publications_us.insert(Version(1), 5_001_000)),
        (&["expect_max_phone_seconds"], |history| history.fetches[0].interval.end_us = 5_000_000),
        // Another upload is acked in the middle of this one's wait.
        (&["expect_max_phone_seconds"], |history| {
            history.attempts[2].interval = Interval { start_us: ROUND_US - 2_500_000, end_us: ROUND_US + 2_500_000 }
        }),
        (&["expect_max_phone_seconds", "expect_max_ack_gap_seconds"], |history| {
            history.attempts[2].interval.start_us -= 4_999_000
        }),
        (&[], |_| {}),
    ];
    for ((expected, change), seconds) in itertools::iproduct!(cases, [4.9, 5.0]) {
        assert_violations(if seconds < 5.0 { expected } else { &[] }, |evidence| {
            let expectations = &mut evidence.expectations;
            expectations.max_publish_seconds = Some(seconds);
            expectations.max_phone_seconds = Some(seconds);
            expectations.max_ack_gap_seconds = Some(seconds);
            change(&mut evidence.history);
        });
    }
}

#[test]
fn a_missing_or_unexpected_cordon_is_found() {
    for (expected, cordons) in [
        (&[][..], &[(1, "stalled"), (1, "slow_disk")][..]),
        (&["expect_cordoned"], &[]),
        (&["expect_cordoned"], &[(1, "stalled")]),
        (&["expect_never_cordoned"], &[(1, "slow_disk"), (2, "slow_disk")]),
    ] {
        assert_violations(expected, |evidence| {
            let table =
                "[expect]\ncordoned = ['leader.worker.1']\ncordon_reason = 'slow_disk'\nnever_cordoned = ['leader']";
            evidence.expectations = parse_tables(table).unwrap().expect;
            evidence.history.cordons.extend(cordons.iter().map(|&(index, reason)| {
                let node = NodeId { party: Party::Leader, role: NodeRole::Worker, index };
                Cordon { node, reason: reason.into(), start_us: 0 }
            }));
        });
    }
}
