//! Each test breaks a correct history in one way, and expects exactly the checks that should notice.

mod expectations;

use duet_protocol::http::ErrorCode;
use duet_protocol::{ListSummary, Party};

use super::*;
use crate::fingerprint::FingerprintKey;
use crate::history::*;
use crate::scenario::Action;

const UPLOADS_PER_ROUND: usize = 2;
const ROUND_COUNT: u64 = 3;
/// Round N has its fetches, acks and heads from N times this on.
const ROUND_US: u64 = 10_000_000;

/// Returns 3 rounds, in each of which phones 0 and 1 fetch and upload.
pub(crate) fn build_evidence() -> Evidence {
    let mut history = History::default();
    let mut lists = Vec::new();
    for round in (0..ROUND_COUNT).map(Round) {
        let (version, interval) = (round.get_input_version(), create_interval(round.0 * ROUND_US));
        let mut list = Vec::new();
        for phone in (0..UPLOADS_PER_ROUND as u32).map(PhoneId) {
            history.fetches.push(Fetch { phone, interval, hit_round: None, growth_count: 0, version, crc32: 7 });
            list.push(add_upload(&mut history, UploadKind::Valid, interval, AttemptResult::Acked(round)));
        }
        lists.push(list);
        let model_hash = Digest([version.0 as u8; 32]);
        history.heads.extend([Party::Leader, Party::Helper].map(|party| Head { party, interval, version, model_hash }));
    }
    let mut evidence = Evidence {
        expected_crc32s: vec![Some(7); history.fetches.len()],
        history,
        expectations: Expectations::default(),
        restore_count: Some(0),
        open_round: None,
        leader_versions: BTreeMap::new(),
        helper_versions: BTreeMap::new(),
    };
    publish_lists(&mut evidence, lists);
    evidence
}

fn create_interval(start_us: u64) -> Interval {
    Interval { start_us, end_us: start_us + 1000 }
}

fn add_upload(history: &mut History, kind: UploadKind, interval: Interval, result: AttemptResult) -> UploadId {
    let upload_index = history.uploads.len();
    let id = UploadId([upload_index as u8; 16]);
    history.uploads.push(Upload { phone: PhoneId(0), id, fingerprint: hash_upload(id), kind });
    history.attempts.push(Attempt { upload_index, interval, result });
    id
}

fn hash_upload(id: UploadId) -> Fingerprint {
    FingerprintKey::new(1).hash_update(&[(id.0[0].into(), [1; duet_model::LANE_COUNT])])
}

/// Makes both operators publish `lists`, with matching records and sums.
fn publish_lists(evidence: &mut Evidence, lists: Vec<Vec<UploadId>>) {
    let sources = (0..).map(Round).zip(lists).map(|(round, list)| {
        Some(SourceRound {
            round,
            difference: list.iter().copied().map(hash_upload).sum(),
            list,
            operator_sum: Fingerprint::default(),
        })
    });
    let mut previous_hash = Digest::default();
    for (version, source) in (0..).map(Version).zip(std::iter::once(None).chain(sources)) {
        let list = source.as_ref().map(|source| ListSummary::new(source.round, &source.list)).unwrap_or_default();
        let model_hash = Digest([version.0 as u8; 32]);
        let record = VersionRecord {
            version,
            previous_hash,
            list,
            noise_contributions: None,
            model_hash,
            serving_hash: None,
            gram_hash: None,
            losses: Vec::new(),
            catalog: None,
            quality: None,
            changes: Default::default(),
        };
        previous_hash = record.compute_hash();
        evidence.leader_versions.insert(version, Download { record, model_hash, source });
    }
    evidence.helper_versions = evidence.leader_versions.clone();
}

fn change_lists(evidence: &mut Evidence, change: impl FnOnce(&mut Vec<Vec<UploadId>>)) {
    let mut lists = evidence.list_rounds().map(|source| source.list.clone()).collect();
    change(&mut lists);
    publish_lists(evidence, lists);
}

fn change_last_version(versions: &mut BTreeMap<Version, Download>, change: impl FnOnce(&mut Download)) {
    change(versions.values_mut().next_back().unwrap());
}

fn add_outage(evidence: &mut Evidence, start_us: u64, end_us: u64) {
    evidence.history.faults.push(FaultInterval {
        action: Action::Kill,
        memory: None,
        target: "helper".into(),
        nodes: Vec::new(),
        peers: None,
        start_us,
        end_us: Some(end_us),
        is_outage: true,
        is_leader_reachable: true,
    });
}

#[track_caller]
fn assert_violations(expected: &[&str], change: impl FnOnce(&mut Evidence)) {
    let mut evidence = build_evidence();
    change(&mut evidence);
    let violations = evidence.find_violations();
    assert_eq!(violations.iter().map(|violation| violation.check).collect::<Vec<_>>(), expected, "{violations:#?}");
}

#[test]
fn a_correct_history_passes() {
    assert_violations(&[], |_| {});
}

#[test]
fn an_upload_with_an_unknown_result_may_be_listed_or_not() {
    assert_violations(&[], |evidence| {
        let [listed, _] = [0, 1]
            .map(|_| add_upload(&mut evidence.history, UploadKind::Valid, create_interval(0), AttemptResult::Unknown));
        change_lists(evidence, |lists| lists[0].push(listed));
    });
}

#[test]
fn a_lost_or_moved_ack_is_found() {
    let expected = ["p1_acked_uploads_are_listed"];
    assert_violations(&expected, |evidence| change_lists(evidence, |lists| lists[1].truncate(1)));
    assert_violations(&expected, |evidence| change_lists(evidence, |lists| lists.swap(0, 1)));
    assert_violations(&expected, |evidence| {
        let attempts = &mut evidence.history.attempts;
        attempts.push(Attempt { result: AttemptResult::Acked(Round(1)), ..attempts[0] });
    });
}

#[test]
fn an_upload_that_is_applied_twice_is_found() {
    assert_violations(&["p1_no_upload_is_listed_twice"], |evidence| {
        change_lists(evidence, |lists| lists[0].extend_from_within(..1));
    });
}

#[test]
fn a_listed_upload_that_must_not_apply_is_found() {
    for (kind, result) in [
        (UploadKind::Malformed, AttemptResult::Unknown),
        (UploadKind::OneSided, AttemptResult::Unknown),
        (UploadKind::OutOfRange, AttemptResult::Unknown),
        (UploadKind::Truncated, AttemptResult::Unknown),
        (UploadKind::Valid, AttemptResult::Refused(None)),
        (UploadKind::Valid, AttemptResult::Rejected(Some(ErrorCode::Expired))),
    ] {
        assert_violations(&["p1_only_valid_uploads_are_listed"], |evidence| {
            let id = add_upload(&mut evidence.history, kind, create_interval(0), result);
            change_lists(evidence, |lists| lists[2].push(id));
        });
    }
    assert_violations(&["p1_only_valid_uploads_are_listed", "p2_sums_are_exact"], |evidence| {
        change_lists(evidence, |lists| lists[2].push(UploadId([99; 16])));
    });
}

#[test]
fn a_wrongly_rejected_upload_is_found() {
    assert_violations(&["p1_valid_uploads_are_not_rejected"], |evidence| {
        let result = AttemptResult::Rejected(Some(ErrorCode::InvalidProof));
        add_upload(&mut evidence.history, UploadKind::Valid, create_interval(0), result);
    });
}

#[test]
fn operators_that_disagree_are_found() {
    let changes: [fn(&mut Download); 3] = [
        |download| download.source.as_mut().unwrap().list.reverse(),
        |download| download.model_hash.0[0] ^= 1,
        |download| download.record.previous_hash.0[0] ^= 1,
    ];
    for change in changes {
        assert_violations(&["p2_operators_agree"], |evidence| {
            change_last_version(&mut evidence.helper_versions, change)
        });
    }
    assert_violations(&["p2_operators_agree"], |evidence| drop(evidence.helper_versions.pop_last()));
}

#[test]
fn a_record_that_misdescribes_its_version_is_found() {
    let changes: [fn(&mut Download); 4] = [
        |download| download.record.version.0 += 1,
        |download| download.record.model_hash.0[0] ^= 1,
        |download| download.record.list.hash.0[0] ^= 1,
        |download| download.record.previous_hash.0[0] ^= 1,
    ];
    for change in changes {
        assert_violations(&["p2_records_match_the_data"], |evidence| {
            change_last_version(&mut evidence.leader_versions, change);
            evidence.helper_versions = evidence.leader_versions.clone();
        });
    }
}

#[test]
fn a_sum_that_omits_an_update_is_found() {
    assert_violations(&["p2_sums_are_exact"], |evidence| {
        change_last_version(&mut evidence.leader_versions, |download| {
            let source = download.source.as_mut().unwrap();
            source.difference = hash_upload(source.list[0]);
        });
    });
}

#[test]
fn an_operator_update_that_is_omitted_or_not_due_is_found() {
    let expected = ["p1_operator_updates_are_listed_once"];
    assert_violations(&expected, |evidence| evidence.restore_count = Some(1));
    assert_violations(&expected, |evidence| {
        let add_reversal = |download: &mut Download| download.record.changes.reversal = Some(Digest::default());
        change_last_version(&mut evidence.leader_versions, add_reversal);
        evidence.helper_versions = evidence.leader_versions.clone();
    });
    assert_violations(&["p2_sums_are_exact"], |evidence| {
        change_last_version(&mut evidence.leader_versions, |download| {
            download.source.as_mut().unwrap().operator_sum = hash_upload(UploadId::default());
        });
    });
}

#[test]
fn a_rollback_is_found_unless_the_queries_overlap() {
    let add_old_head = |evidence: &mut Evidence, start_us| {
        let heads = &mut evidence.history.heads;
        heads.push(Head { interval: create_interval(start_us), ..heads[1] });
    };
    assert_violations(&["p2_heads_never_roll_back"], |evidence| add_old_head(evidence, ROUND_US + 1001));
    assert_violations(&[], |evidence| add_old_head(evidence, ROUND_US + 999));
}

#[test]
fn a_head_that_was_replaced_is_found() {
    assert_violations(&["p2_heads_match_the_records"], |evidence| evidence.history.heads[3].model_hash.0[0] ^= 1);
}

#[test]
fn a_fetch_from_an_older_version_is_found() {
    assert_violations(&["p3_fetches_never_go_back"], |evidence| evidence.history.fetches[5].version = Version(0));
}

#[test]
fn wrong_rows_and_rows_of_no_version_are_found() {
    let expected = ["p3_fetched_rows_match_their_version"];
    assert_violations(&expected, |evidence| evidence.history.fetches[2].crc32 ^= 1);
    assert_violations(&expected, |evidence| evidence.expected_crc32s[2] = None);
}

#[test]
fn an_ack_is_found_only_if_it_is_wholly_inside_an_outage() {
    assert_violations(&["p4_no_ack_in_an_outage"], |evidence| add_outage(evidence, ROUND_US, ROUND_US + 1000));
    assert_violations(&[], |evidence| add_outage(evidence, ROUND_US + 1, 2 * ROUND_US + 999));
}

#[test]
fn publications_in_an_outage_are_found() {
    for end_us in [2 * ROUND_US, 3 * ROUND_US] {
        assert_violations(&["p4_rounds_pause_in_an_outage"], |evidence| {
            // The first outage publishes round 0, which is sent inside it. The second publishes two earlier rounds.
            let interval = create_interval(if end_us == 2 * ROUND_US { 5000 } else { 0 });
            let history = &mut evidence.history;
            history
                .attempts
                .iter_mut()
                .for_each(|attempt| *attempt = Attempt { interval, result: AttemptResult::Unknown, ..*attempt });
            history.heads[0].interval = create_interval(2000);
            add_outage(evidence, 1500, end_us);
        });
    }
}
