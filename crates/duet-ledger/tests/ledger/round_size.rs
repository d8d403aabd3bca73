//! Outside development, no path seals a round below a quarter of the recent rounds' size.

use std::time::Duration;

use duet_ledger::{BlockBody, CheckedUpload, Command, CosignedChange, LedgerError, Policy, Proposer, Rules};
use duet_model::{Rule, UploadClass};
use duet_protocol::{Parameters, Party, Round};

use crate::changes::{create_restore, create_size_change, sign_agreement};
use crate::fixture::{Keys, LedgerPair, create_upload};
use crate::replay::read_recorded_parameters;
use crate::time::{EPOCHS_PER_DAY, skip_epochs};

const USUAL_SIZE: u32 = 8000;

fn create_body(pair: &LedgerPair, rules: Rules, round_size: u32) -> BlockBody {
    BlockBody { rules, round_size, publication: pair.create_publication(), ..BlockBody::default() }
}

/// Commits `body` with `upload_count` new uploads, and returns the size of the open round if the block seals it.
fn add_uploads(pair: &mut LedgerPair, mut body: BlockBody, upload_count: u32) -> Option<u32> {
    let (round, height) = (pair.get_chain().get_open_round(), pair.get_chain().get_height());
    let base_version = pair.get_chain().get_next_version().0.saturating_sub(1);
    let uploads = (0..upload_count).map(|index| create_upload(height << 32 | u64::from(index), base_version));
    let uploads = Vec::from_iter(uploads.map(|upload| CheckedUpload { class: UploadClass::Ordinary, ..upload }));
    body.submissions = uploads.chunks(64).map(|uploads| pair.create_submission(uploads)).collect();
    pair.commit_block(body);
    pair.helper.get_chain().get_sealed_round(round).map(|sealed| sealed.summary.upload_count)
}

/// Returns ledgers whose first round was sealed at [`USUAL_SIZE`], under `rules`.
fn create_pair(min_round_size: u32, rules: Rules) -> LedgerPair {
    let parameters = Parameters { min_round_size, max_round_size: 200_000, ..read_recorded_parameters() };
    let mut pair = LedgerPair::new(Keys::with_parameters(parameters), Policy::new(USUAL_SIZE));
    let body = create_body(&pair, rules, USUAL_SIZE);
    assert_eq!(add_uploads(&mut pair, body, USUAL_SIZE), Some(USUAL_SIZE));
    pair
}

/// Plays a leader that asks for the smallest round after each upload, and returns the size that it gets.
fn seal_smallest_round(pair: &mut LedgerPair) -> u32 {
    let rules = pair.get_chain().get_rules();
    let (min_round_size, body) = (pair.get_chain().get_min_round_size(), create_body(pair, rules, 0));
    let body = BlockBody { seal: Some(pair.get_chain().get_open_round()), ..body };
    assert_eq!(add_uploads(pair, body.clone(), min_round_size - 1), None);
    add_uploads(pair, BlockBody { publication: None, ..body }, 1).unwrap()
}

#[test]
fn small_rounds_do_not_lower_the_minimum() {
    let mut pair = create_pair(1000, Rules::LATEST);
    // These are more rounds than the chain keeps lists of.
    assert_eq!([(); 6].map(|()| seal_smallest_round(&mut pair)), [2000; 6]);
    let restored = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);
    let mut adopter = pair.keys.create_ledger(Party::Helper, &pair.policy);
    adopter.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
    assert_eq!([restored, adopter].map(|ledger| ledger.get_chain().get_min_round_size()), [2000; 2]);
}

/// The sizes and the hash are part of the released rules. The recorded logs are too short to cover hours and days.
#[test]
fn the_minimum_falls_by_an_eighth_after_each_whole_day() {
    let [second_rules_hash, third_rules_hash] = [Rules::V2, Rules::V3].map(|rules| {
        let mut pair = create_pair(1000, rules);
        let sizes = [(); 8].map(|()| {
            skip_epochs(&mut pair, EPOCHS_PER_DAY);
            seal_smallest_round(&mut pair)
        });
        assert_eq!(sizes, [2000, 1750, 1532, 1340, 1173, 1026, 1000, 1000]);
        pair.get_chain().get_head().unwrap().header.state_hash.to_string()
    });
    assert_eq!(second_rules_hash, "e783be28d8abe85e4c174314c84789173c9799ae45e4c8818c3f6980cc7b61d5");
    assert_eq!(third_rules_hash, "c759f2fe59cf8b2a5b531301e8b432f4e40ca7bd27f152965bcfebd514600a82");
}

#[test]
fn a_seal_raises_the_minimum_within_its_block() {
    let mut pair = create_pair(1000, Rules::LATEST);
    let body = create_body(&pair, Rules::LATEST, 200_000);
    assert_eq!(add_uploads(&mut pair, body, 11_999), None);
    let body = create_body(&pair, Rules::LATEST, 0);
    assert_eq!(add_uploads(&mut pair, body, 3000), Some(12_000));
    assert_eq!((pair.get_chain().get_open_round(), pair.get_chain().get_open_upload_count()), (Round(2), 2999));
}

#[test]
fn an_upgraded_deployment_starts_from_its_sealed_and_published_rounds() {
    for is_published in [false, true] {
        let mut pair = create_pair(1000, Rules::V1);
        if is_published {
            let body = create_body(&pair, Rules::V1, 0);
            assert_eq!(add_uploads(&mut pair, body, 1000), Some(1000), "the first rules allow a small round");
        }
        let body = create_body(&pair, Rules::LATEST, 0);
        assert_eq!(add_uploads(&mut pair, body, 2000), Some(2000));
        let body = create_body(&pair, Rules::V1, 0);
        assert_eq!(add_uploads(&mut pair, body, 1999), None, "a block with the first rules is no way around it");
    }
}

#[test]
fn a_development_deployment_has_only_its_fixed_minimum() {
    assert_eq!(seal_smallest_round(&mut create_pair(999, Rules::LATEST)), 999);
}

#[test]
fn the_deadline_full_disks_and_an_administrator_wait_for_the_minimum() {
    for (round_deadline, are_disks_full) in [(Duration::from_secs(1), false), (Duration::MAX, true)] {
        let mut pair = create_pair(1000, Rules::LATEST);
        pair.publish_version();
        let mut proposer = Proposer::<()>::new(Policy { round_deadline, ..pair.policy.clone() }, Duration::ZERO);
        proposer.set_disks_full(are_disks_full);
        proposer.poll_block(Duration::ZERO, pair.get_chain(), None, false);
        for (upload_count, expected) in [(1999, None), (1, Some(Round(1)))] {
            let body = pair.create_body();
            add_uploads(&mut pair, body, upload_count);
            let block = proposer.poll_block(Duration::from_secs(60), pair.get_chain(), None, false).unwrap();
            assert_eq!(block.body.seal, expected);
            let result = proposer.request_seal(pair.get_chain(), Round(1));
            assert_eq!(matches!(result, Err(LedgerError::RoundTooSmall { .. })), expected.is_none());
        }
    }
}

#[test]
fn a_maximum_below_the_minimum_is_not_approved() {
    let mut pair = create_pair(1000, Rules::LATEST);
    let is_accepted = |pair: &LedgerPair, max_round_size| {
        pair.get_chain().check_max_round_size(&create_size_change(pair, 1000, max_round_size)).is_ok()
    };
    assert_eq!([1999, 2000].map(|size| is_accepted(&pair, size)), [false, true]);
    let body = create_body(&pair, Rules::LATEST, 200_000);
    assert_eq!(add_uploads(&mut pair, body, 12_000), None);
    assert_eq!([2999, 3000].map(|size| is_accepted(&pair, size)), [false, true]);
}

#[test]
fn a_lowered_maximum_does_not_lower_the_minimum() {
    let mut pair = create_pair(1000, Rules::LATEST);
    pair.publish_version();
    // Both operators approved this change before the large round.
    let agreement = sign_agreement(&pair, create_size_change(&pair, 1000, 1000), Party::Helper);
    pair.commit_block(BlockBody { agreement: Some(agreement), ..pair.create_body() });
    pair.commit_block(BlockBody { publication: pair.create_publication(), ..pair.create_body() });
    let size = seal_smallest_round(&mut pair);
    assert!(size >= USUAL_SIZE / 4, "a round of {size} uploads follows one of {USUAL_SIZE}");
}

#[test]
fn the_round_before_a_lowered_maximum_does_not_raise_the_minimum_above_it() {
    for upload_count in [1, 9999, 10_000] {
        let mut pair = create_pair(1000, Rules::LATEST);
        let body = create_body(&pair, Rules::LATEST, 200_000);
        assert_eq!(add_uploads(&mut pair, body, upload_count), None);
        let agreement = Some(sign_agreement(&pair, create_size_change(&pair, 1000, 2500), Party::Helper));
        let body = BlockBody { agreement, ..create_body(&pair, Rules::LATEST, 200_000) };
        assert_eq!(add_uploads(&mut pair, body, 12_000), Some(10_000));
        assert_eq!(pair.get_chain().get_parameters().max_round_size, 2500);
    }
}

/// Publishes the sealed round, lists one upload in the next, and agrees on `change`.
fn open_round_before_change(pair: &mut LedgerPair, change: CosignedChange) {
    let rules = pair.get_chain().get_rules();
    assert_eq!(add_uploads(pair, create_body(pair, rules, 200_000), 1), None);
    let agreement = Some(sign_agreement(pair, change, Party::Helper));
    pair.commit_block(BlockBody { agreement, ..create_body(pair, rules, 200_000) });
    assert!(pair.get_chain().get_scheduled_change().is_some());
}

#[test]
fn an_agreed_minimum_replaces_the_recent_one_a_day_after_the_rounds_first_upload() {
    let mut pair = create_pair(1000, Rules::LATEST);
    // The time for which the round is empty does not count.
    skip_epochs(&mut pair, EPOCHS_PER_DAY);
    let change = create_size_change(&pair, 1200, 200_000);
    open_round_before_change(&mut pair, change);
    skip_epochs(&mut pair, EPOCHS_PER_DAY - 1);
    assert_eq!(pair.get_chain().get_min_round_size(), 2000);
    pair.advance_epoch();
    let body = BlockBody { seal: Some(Round(1)), ..create_body(&pair, Rules::LATEST, 200_000) };
    assert_eq!(add_uploads(&mut pair, body.clone(), 1198), None);
    assert_eq!(add_uploads(&mut pair, body, 1), Some(1200));
    assert_eq!(pair.get_chain().get_min_round_size(), 1750, "a later round is released too");
}

#[test]
fn a_released_round_has_the_safe_minimum_of_its_signal_share() {
    for (rule, min_round_size, expected) in
        [(Rule::BuiltIn, 999, 5), (Rule::BuiltIn, 5000, 1000), (Rule::Ranking, 3999, 1000), (Rule::Ranking, 5000, 4000)]
    {
        let mut parameters = Parameters { min_round_size, max_round_size: 200_000, ..read_recorded_parameters() };
        parameters.learning.rule = rule;
        let mut pair = LedgerPair::new(Keys::with_parameters(parameters), Policy::new(USUAL_SIZE));
        pair.publish_version();
        let change = create_size_change(&pair, 5, 200_000);
        open_round_before_change(&mut pair, change);
        assert_eq!(pair.get_chain().get_min_round_size(), min_round_size);
        skip_epochs(&mut pair, EPOCHS_PER_DAY);
        assert_eq!(pair.get_chain().get_min_round_size(), expected, "{rule:?}, min_round_size={min_round_size}");
    }
}

#[test]
fn neither_a_restore_nor_a_higher_minimum_nor_a_change_under_earlier_rules_alters_the_open_rounds_minimum() {
    for (rules, min_round_size) in [(Rules::LATEST, None), (Rules::LATEST, Some(3000)), (Rules::V3, Some(1000))] {
        let mut pair = create_pair(1000, rules);
        let change = min_round_size.map_or_else(create_restore, |size| create_size_change(&pair, size, 200_000));
        open_round_before_change(&mut pair, change);
        skip_epochs(&mut pair, EPOCHS_PER_DAY);
        assert_eq!(pair.get_chain().get_min_round_size(), 2000, "{rules:?}, {min_round_size:?}");
    }
}
