//! An upgrade from the rules in which each operator chose its retention alone loses nothing and revives nothing.

use std::collections::BTreeSet;

use borsh::BorshSerialize;
use duet_ledger::{
    BlobId, BlockBody, Command, EPOCHS_PER_HOUR, InheritedRetention, Ledger, LogEntry, Policy, RetentionPolicy, Rules,
};
use duet_protocol::{ParameterOptions, Party, Signed, Version, decode, encode};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::changes::publish_reversal;
use crate::fixture::{Keys, LedgerPair, PARTIES};
use crate::retention::{backfill_records, commit_options, create_minimal_policy, list_models, recover_ledger};
use crate::time::{EPOCHS_PER_DAY, skip_epochs};

/// The tags of commands in format 3.
const SET_RETENTION: u8 = 6;
const SET_MISSING: u8 = 7;
const SET_PEER_KEPT_VERSIONS: u8 = 12;
const SET_EVICTION: u8 = 14;

fn apply_format_3(ledger: &mut Ledger, tag: u8, value: impl BorshSerialize) {
    ledger.apply(decode::<LogEntry>(&encode(&(0xff_u8, 3_u8, tag, value))).unwrap()).unwrap();
}

/// Returns ledgers under `rules` with version 0, whose operators have `policies` in their configurations.
fn create_pair(rules: Rules, policies: [RetentionPolicy; 2]) -> LedgerPair {
    let mut pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
    [pair.leader, pair.helper] = PARTIES.map(|party| {
        pair.keys.create_ledger(party, &Policy { legacy_retention: Some(policies[party as usize]), ..Policy::new(2) })
    });
    pair.rules = rules;
    pair.publish_version();
    pair
}

fn commit_inherited_retention(pair: &mut LedgerPair, signer: Party) {
    pair.rules = Rules::LATEST;
    pair.commit_block(pair.create_body());
    let [leader, helper] = [&pair.leader, &pair.helper].map(|ledger| ledger.get_chain().derive_retention_state());
    let helper = Signed::new(pair.keys.get_identity_key(signer), pair.keys.deployment.get_id(), helper);
    let inherited_retention = Some(Box::new(InheritedRetention { leader, helper }));
    pair.commit_block(BlockBody { inherited_retention, ..pair.create_body() });
}

fn list_required_blobs(ledger: &Ledger) -> BTreeSet<BlobId> {
    ledger.get_chain().list_required_blobs().collect()
}

#[test]
fn an_upgrade_retains_exactly_what_either_operator_did() {
    for seed in 0..30 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let draw_policy = |rng: &mut ChaCha8Rng| RetentionPolicy {
            retained_hourly_models: rng.random_range(0..4),
            ..RetentionPolicy::from_counts(rng.random_range(2..12), rng.random_range(3..25))
        };
        // The logged policies override the configurations.
        let mut pair = create_pair(Rules::V3, [create_minimal_policy(); 2]);
        let (mut policies, mut blobs) = ([create_minimal_policy(); 2], BTreeSet::new());
        for round in 0..30 {
            for (ledger, policy) in [&mut pair.leader, &mut pair.helper].into_iter().zip(&mut policies) {
                if round == 0 || rng.random_bool(0.1) {
                    *policy = draw_policy(&mut rng);
                    apply_format_3(ledger, SET_RETENTION, *policy);
                }
                blobs.extend(list_required_blobs(ledger));
            }
            if rng.random_bool(0.2) {
                skip_epochs(&mut pair, EPOCHS_PER_HOUR);
            }
            pair.fill_round();
            if rng.random() { _ = publish_reversal(&mut pair) } else { pair.publish_version() }
        }
        // The helper's disks were full, and workers of the leader were down.
        apply_format_3(&mut pair.helper, SET_EVICTION, (Version(28), 2_u32, false));
        apply_format_3(&mut pair.leader, SET_MISSING, (Version(25), Vec::from_iter((0..28).map(Version))));
        pair.helper = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);
        let expected = &list_required_blobs(&pair.leader) | &list_required_blobs(&pair.helper);
        assert!(!expected.iter().any(|blob| pair.helper.get_chain().is_garbage(blob)), "seed {seed}");

        commit_inherited_retention(&mut pair, Party::Helper);
        for ledger in [&pair.leader, &pair.helper, &recover_ledger(&pair, &pair.leader)] {
            assert_eq!(list_required_blobs(ledger), expected, "seed {seed}");
            let chain = ledger.get_chain();
            assert!(blobs.iter().all(|blob| chain.is_garbage(blob) != expected.contains(blob)), "seed {seed}");
            assert_eq!(chain.find_missing_records(Version(u64::MAX)), None, "seed {seed}");
        }
        pair.complete_rounds(30);
        let [leader_count, helper_count] = policies.map(|policy| policy.retained_lists.max(policy.retained_models));
        assert_eq!(pair.get_chain().get_listed_versions(), Version(61 - leader_count.max(helper_count))..Version(61));
    }
}

#[test]
fn the_versions_that_an_eviction_or_an_observation_excluded_stay_retained() {
    let mut pair = create_pair(Rules::V3, [create_minimal_policy(); 2]);
    apply_format_3(&mut pair.leader, SET_RETENTION, RetentionPolicy::from_counts(100, 100));
    pair.complete_rounds(10);
    apply_format_3(&mut pair.helper, SET_EVICTION, (Version(8), 2_u32, false));
    apply_format_3(&mut pair.leader, SET_MISSING, (Version(5), vec![Version(1)]));
    commit_inherited_retention(&mut pair, Party::Helper);
    for chain in [pair.get_chain(), pair.helper.get_chain()] {
        assert_eq!((list_models(chain), chain.get_listed_versions().start), (Vec::from_iter(0..=10), Version(0)));
    }
}

#[test]
fn a_ledger_that_held_only_its_own_versions_copies_the_others_after_the_upgrade() {
    let mut pair = create_pair(Rules::V2, [create_minimal_policy(), RetentionPolicy::from_counts(10, 30)]);
    for _ in 0..40 {
        pair.fill_round();
        publish_reversal(&mut pair);
    }
    // A ledger of format 2 removed what only the other operator retained.
    apply_format_3(&mut pair.leader, SET_PEER_KEPT_VERSIONS, (Version(38), Version(39), Vec::<Version>::new()));
    let expected = list_required_blobs(&pair.helper);
    commit_inherited_retention(&mut pair, Party::Helper);
    let (source, ledger) = (pair.helper.get_chain(), &mut pair.leader);
    assert_eq!(backfill_records(ledger, source), 1);
    let models = source.list_unknown_models(Version(41), &ledger.get_chain().list_complete_versions());
    ledger.apply(Command::BackfillModels(models)).unwrap();
    assert_eq!(list_required_blobs(&recover_ledger(&pair, &pair.leader)), expected);
}

#[test]
fn the_leader_cannot_set_the_retention_alone_or_twice() {
    let mut pair = create_pair(Rules::V3, [create_minimal_policy(), RetentionPolicy::from_counts(5, 5)]);
    commit_inherited_retention(&mut pair, Party::Leader);
    // A change would have no retention to apply to.
    commit_options(&mut pair, ParameterOptions { retained_models: Some(9), ..Default::default() }, Party::Helper);
    assert_eq!((pair.get_chain().get_retention_policy(), pair.get_chain().get_change_count()), (None, 0));

    let helper = pair.helper.get_chain().derive_retention_state();
    let helper = Signed::new(pair.keys.get_identity_key(Party::Helper), pair.keys.deployment.get_id(), helper);
    let leader = create_pair(Rules::V3, [RetentionPolicy::default(); 2]).get_chain().derive_retention_state();
    commit_inherited_retention(&mut pair, Party::Helper);
    let inherited_retention = Some(Box::new(InheritedRetention { leader, helper }));
    pair.commit_block(BlockBody { inherited_retention, ..pair.create_body() });
    assert_eq!(pair.helper.get_chain().get_retention_policy(), Some(RetentionPolicy::from_counts(5, 5)));
}

#[test]
fn the_lists_that_the_first_rules_deleted_stay_deleted_and_the_others_are_kept_for_30_days() {
    let mut pair = create_pair(Rules::V1, [RetentionPolicy { retained_lists: 5, ..Default::default() }; 2]);
    pair.complete_rounds(8);
    commit_inherited_retention(&mut pair, Party::Helper);
    assert_eq!(pair.get_chain().get_listed_versions(), Version(4)..Version(9));
    skip_epochs(&mut pair, 100 * EPOCHS_PER_DAY);
    pair.complete_rounds(10);
    skip_epochs(&mut pair, 30 * EPOCHS_PER_DAY);
    assert_eq!(pair.get_chain().get_listed_versions().start, Version(4));
    skip_epochs(&mut pair, EPOCHS_PER_HOUR);
    assert_eq!(pair.get_chain().get_listed_versions().start, Version(9));
}

#[test]
fn a_list_of_the_first_rules_stays_retained_if_release_0_4_0_found_it() {
    for (missing_list_end, expected_start) in [(0, 0), (2, 2), (7, 4)] {
        let mut pair = create_pair(Rules::V1, [RetentionPolicy::default(); 2]);
        pair.complete_rounds(8);
        pair.rules = Rules::V3;
        pair.complete_rounds(1);
        for ledger in [&mut pair.leader, &mut pair.helper] {
            apply_format_3(ledger, SET_RETENTION, RetentionPolicy { retained_lists: 5, ..Default::default() });
            apply_format_3(ledger, SET_MISSING, (Version(missing_list_end), Vec::<Version>::new()));
        }
        commit_inherited_retention(&mut pair, Party::Helper);
        assert_eq!(pair.get_chain().get_listed_versions().start, Version(expected_start));
    }
}

#[test]
fn a_configuration_that_is_raised_for_the_upgrade_raises_the_logged_policy_and_revives_nothing() {
    let mut pair = create_pair(Rules::V3, [RetentionPolicy::from_counts(6, 30); 2]);
    for ledger in [&mut pair.leader, &mut pair.helper] {
        apply_format_3(ledger, SET_RETENTION, RetentionPolicy::from_counts(2, 30));
    }
    pair.complete_rounds(10);
    commit_inherited_retention(&mut pair, Party::Helper);
    assert_eq!(list_models(pair.get_chain()), [9, 10]);
    pair.complete_rounds(5);
    assert_eq!(list_models(pair.get_chain()), Vec::from_iter(10..=15));
}

#[test]
fn the_retention_outlasts_an_abandonment_from_a_ledger_before_the_upgrade_or_an_empty_one() {
    let inherited = RetentionPolicy::from_counts(3, 30);
    let mut lost = create_pair(Rules::V3, [inherited; 2]);
    lost.complete_rounds(2);
    let (backup, mut empty) = (lost.clone(), lost.clone());
    let policy = Policy { legacy_retention: Some(inherited), ..Policy::new(2) };
    [empty.leader, empty.helper] = PARTIES.map(|party| lost.keys.create_ledger(party, &policy));
    commit_inherited_retention(&mut lost, Party::Helper);
    let options = ParameterOptions { retained_models: Some(8), ..Default::default() };
    commit_options(&mut lost, options, Party::Helper);
    lost.publish_version();
    for mut pair in [backup, empty] {
        pair.rules = Rules::LATEST;
        assert!(crate::changes::commit_change(
            &mut pair,
            crate::abandonment::create_block_abandonment(lost.get_chain())
        ));
        commit_inherited_retention(&mut pair, Party::Helper);
        assert_eq!(pair.get_chain().get_retention_policy(), Some(RetentionPolicy::from_counts(8, 30)));
    }
}
