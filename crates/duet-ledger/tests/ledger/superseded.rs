//! An upload enters no round if its subject has another one that its base version lacks.

use duet_ledger::{CheckedUpload, Decline, Policy, Rules, UploadStatus, Verdict};
use duet_model::Rule;
use duet_protocol::{Parameters, Party, Round};

use crate::fixture::{Keys, LedgerPair, MAX_ROUND_SIZE, create_upload};

fn create_pair(rule: Rule, rules: Rules) -> LedgerPair {
    let mut parameters = Parameters { max_staleness: 4, ..Parameters::new(2000, 2, MAX_ROUND_SIZE) };
    parameters.learning.rule = rule;
    let mut pair = LedgerPair::new(Keys::with_parameters(parameters), Policy::new(2));
    pair.rules = rules;
    pair.publish_version();
    pair
}

fn create_own_upload(number: u64, base_version: u64) -> CheckedUpload {
    CheckedUpload { device: create_upload(0, 0).device, ..create_upload(number, base_version) }
}

fn is_closed(pair: &LedgerPair, upload: &CheckedUpload) -> bool {
    let status = pair.helper.get_chain().get_upload_status(upload.id, upload.device, upload.base_version);
    matches!(status, UploadStatus::Closed { .. } | UploadStatus::Superseded { .. })
}

#[test]
fn a_superseded_upload_is_declined_until_it_expires_with_the_publication() {
    let mut pair = create_pair(Rule::Ranking, Rules::LATEST);
    let [listed, superseded] = [1, 2].map(|number| create_own_upload(number, 0));
    let submit_both = |pair: &mut LedgerPair| {
        pair.helper = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);
        let verdicts = pair.submit_uploads(&[listed.clone(), superseded.clone()]);
        assert_eq!(verdicts[0], Verdict::Included(Round(0)));
        (verdicts[1], is_closed(pair, &superseded))
    };
    assert_eq!(submit_both(&mut pair), (Verdict::Declined(Decline::DeviceBusy), false));
    pair.fill_round();
    assert_eq!(submit_both(&mut pair), (Verdict::Declined(Decline::DeviceSealed), false));
    pair.publish_version();
    for _ in 0..4 {
        assert_eq!(submit_both(&mut pair), (Verdict::Expired, true));
        pair.complete_rounds(1);
    }
    assert_eq!(pair.submit_uploads(&[create_own_upload(3, 2)]), [Verdict::Included(Round(5))]);
}

#[test]
fn an_app_supplied_rule_and_earlier_rules_list_both_uploads() {
    for (rule, rules) in [(Rule::AppSupplied, Rules::LATEST), (Rule::Ranking, Rules::V4)] {
        let mut pair = create_pair(rule, rules);
        for round in 0..3 {
            let upload = create_own_upload(1 + round, 0);
            assert!(!is_closed(&pair, &upload));
            assert_eq!(pair.submit_uploads(&[upload]), [Verdict::Included(Round(round))]);
            pair.complete_rounds(1);
        }
    }
}

#[test]
fn the_upgrade_admits_no_upload_that_a_round_of_earlier_rules_supersedes() {
    let mut pair = create_pair(Rule::Ranking, Rules::V4);
    pair.submit_uploads(&[create_own_upload(1, 0)]);
    pair.complete_rounds(1);
    pair.submit_uploads(&[create_upload(2, 0)]);
    pair.rules = Rules::LATEST;
    assert_eq!(pair.submit_uploads(&[create_own_upload(3, 0)]), [Verdict::Expired]);
    assert!(is_closed(&pair, &create_own_upload(3, 0)));
    assert_eq!(pair.submit_uploads(&[create_upload(2, 0), create_own_upload(4, 1)]), [Verdict::Included(Round(1)); 2]);
    pair.publish_version();
    let repeat = CheckedUpload { device: create_upload(2, 0).device, ..create_upload(5, 1) };
    assert_eq!(pair.submit_uploads(&[repeat]), [Verdict::Expired]);
}

mod known_issues {
    use super::*;

    /// Such a phone needs the expiry of a superseded upload at once, and neither of them names a subject.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "an expired upload is listed")]
    fn the_expiry_for_a_phone_of_0_5_0_holds_for_every_subject() {
        let mut pair = create_pair(Rule::Ranking, Rules::LATEST);
        pair.submit_uploads(&[create_own_upload(1, 0)]);
        pair.complete_rounds(1);
        assert!(is_closed(&pair, &create_own_upload(2, 0)));
        assert_eq!(pair.submit_uploads(&[create_upload(2, 0)]), [Verdict::Expired], "an expired upload is listed");
    }
}
