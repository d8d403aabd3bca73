//! Which models, records and lists an operator keeps, and that nothing else can make it delete them.

use std::collections::BTreeSet;

use duet_ledger::{
    BlobId, BlockBody, Chain, Change, Command, EPOCHS_PER_HOUR, Eviction, Ledger, MissingVersions, Policy, Rules,
    SignedModel,
};
use duet_protocol::{Day, Party, Version};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::changes::publish_reversal;
use crate::cosigning::apply_invalid_command;
use crate::fixture::{Keys, LedgerPair, create_manifest, create_upload};
use crate::time::{EPOCHS_PER_DAY, skip_epochs};

fn create_pair(policy: Policy) -> LedgerPair {
    let mut pair = LedgerPair::new(Keys::new(2, 2), policy);
    pair.publish_version();
    pair
}

fn create_minimal_policy() -> Policy {
    Policy {
        retained_models: 0,
        retained_hourly_models: 0,
        retained_daily_models: 0,
        retained_lists: 0,
        retained_list_days: 0,
        ..Policy::new(2)
    }
}

fn list_models(chain: &Chain) -> Vec<u64> {
    chain.list_retained_models().map(|model| model.version.0).collect()
}

/// Removes what only the other operator keeps, which a ledger of format 1 or 2 did not hold.
fn drop_peer_versions(ledger: &mut Ledger) {
    ledger.apply(Command::SetPeerKeptVersions(ledger.get_chain().get_kept_versions().clone())).unwrap();
}

/// Returns the number of messages that it takes.
fn backfill_records(ledger: &mut Ledger, source: &Chain) -> usize {
    let (mut end, mut message_count) = (Version(u64::MAX), 0);
    while let Some(versions) = ledger.get_chain().find_missing_records(end) {
        let records = source.list_records(versions.clone());
        end = records.last().map_or(versions.start, |oldest| oldest.record.version);
        ledger.apply(Command::Backfill(records)).unwrap();
        message_count += 1;
    }
    message_count
}

#[test]
fn the_least_retention_is_two_models_and_the_lists_of_the_staleness_window() {
    let mut pair = create_pair(create_minimal_policy());
    pair.complete_rounds(5);
    let chain = pair.get_chain();
    assert_eq!((list_models(chain), chain.get_listed_versions()), (vec![4, 5], Version(3)..Version(6)));
    assert!(chain.get_version(Version(2)).is_none());
    for version in (0..10).map(Version) {
        let shard = BlobId::list_shards(version, &create_manifest(version).shards).next().unwrap();
        assert_eq!(chain.is_garbage(&shard), version < Version(4));
    }
}

/// Compares the chain with the epochs in which the versions were published, at irregular intervals.
#[test]
fn models_and_lists_are_kept_by_time() {
    for seed in 0..8 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (hourly_count, daily_count, day_count) = (rng.random_range(1..6), rng.random_range(1..4), 1 + seed % 3);
        let mut pair = create_pair(Policy {
            retained_hourly_models: hourly_count,
            retained_daily_models: daily_count,
            retained_list_days: day_count as u32,
            ..create_minimal_policy()
        });
        let (mut epochs, mut blobs, mut garbage) = (vec![0], BTreeSet::new(), BTreeSet::new());
        for _ in 0..60 {
            let max_epoch_count = [30, 2 * EPOCHS_PER_HOUR, EPOCHS_PER_DAY][rng.random_range(0..3)];
            skip_epochs(&mut pair, rng.random_range(1..max_epoch_count));
            pair.complete_rounds(1);
            let (chain, epoch, latest) = (pair.get_chain(), pair.get_chain().get_epoch(), epochs.len());
            epochs.push(epoch);

            let list_firsts = |period: u64, count: u32| {
                let epochs = &epochs;
                let is_first = move |&index: &usize| index == 0 || epochs[index - 1] / period < epochs[index] / period;
                (0..=latest).rev().filter(is_first).take(count as usize)
            };
            let periodic = list_firsts(EPOCHS_PER_HOUR, hourly_count).chain(list_firsts(EPOCHS_PER_DAY, daily_count));
            let expected: BTreeSet<u64> = periodic.chain([latest - 1, latest]).map(|version| version as u64).collect();
            assert_eq!(list_models(chain), Vec::from_iter(expected), "seed {seed}");

            let count_older = |age: u64| epochs.iter().filter(|published| epoch - **published > age).count() as u64;
            let first_listed = chain.get_listed_versions().start.0;
            assert!(first_listed <= count_older(day_count * EPOCHS_PER_DAY), "seed {seed}: a list was deleted early");
            // The versions of the last expired hour stay until a later one expires.
            let last_expired = epochs[..count_older(day_count * EPOCHS_PER_DAY + EPOCHS_PER_HOUR) as usize].last();
            let deletable_count = last_expired.map_or(0, |last| {
                epochs.iter().filter(|published| **published / EPOCHS_PER_HOUR < last / EPOCHS_PER_HOUR).count()
            });
            assert!(first_listed as usize >= deletable_count.min(latest.saturating_sub(2)), "seed {seed}");

            let required: BTreeSet<BlobId> = chain.list_required_blobs().collect();
            blobs.extend(required.clone());
            let new_garbage: BTreeSet<BlobId> = blobs.iter().copied().filter(|blob| chain.is_garbage(blob)).collect();
            assert!(new_garbage.is_superset(&garbage) && new_garbage == &blobs - &required, "seed {seed}");
            garbage = new_garbage;
            pair.helper = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);
            assert_eq!(pair.helper.get_chain().get_checkpoint(), pair.get_chain().get_checkpoint(), "seed {seed}");
        }
        assert!(pair.get_chain().get_listed_versions().start > Version(0), "seed {seed}");
    }
}

#[test]
fn lists_of_the_first_rules_are_kept_for_30_days_after_the_upgrade() {
    let mut pair = LedgerPair::new(Keys::new(1, 2), Policy { retained_lists: 0, ..Policy::new(1) });
    for version in 0..10 {
        let submissions = vec![pair.create_submission(&[create_upload(version, version)])];
        let publication = pair.create_publication();
        pair.commit_block(BlockBody { rules: Rules::V1, publication, submissions, ..pair.create_body() });
    }
    pair.advance_epoch();
    skip_epochs(&mut pair, 100 * EPOCHS_PER_DAY);
    pair.publish_version();
    skip_epochs(&mut pair, 30 * EPOCHS_PER_DAY);
    assert_eq!(pair.get_chain().get_listed_versions().start, Version(0));
    let ages: Vec<_> = pair.get_chain().list_retained_models().map(|model| model.age_hours).collect();
    assert_eq!(ages, [None, Some(30 * 24)]);
    skip_epochs(&mut pair, EPOCHS_PER_HOUR);
    assert_eq!(pair.get_chain().get_listed_versions().start, Version(8));
}

#[test]
fn a_checkpoint_that_omits_old_versions_deletes_nothing() {
    let mut pair = create_pair(Policy::new(2));
    pair.leader = pair.keys.restore_ledger(Party::Leader, &create_minimal_policy(), &pair.leader);
    pair.complete_rounds(5);
    let (lagging, emptied) = (pair.helper.clone(), pair.keys.create_ledger(Party::Helper, &pair.policy));
    pair.complete_rounds(10);
    drop_peer_versions(&mut pair.leader);
    let adoption = Command::Adopt(Box::new(pair.leader.get_chain().export_checkpoint()));
    for (mut ledger, expected_models, first_missing) in [(lagging, vec![0, 14, 15], 6), (emptied, vec![14, 15], 0)] {
        ledger.apply(adoption.clone()).unwrap();
        let ledger = pair.keys.restore_ledger(Party::Helper, &pair.policy, &ledger);
        let chain = ledger.get_chain();
        assert!(!pair.helper.get_chain().list_required_blobs().any(|blob| chain.is_garbage(&blob)));
        assert_eq!(list_models(chain), expected_models);
        assert_eq!(chain.find_missing_records(Version(u64::MAX)), Some(Version(first_missing)..Version(13)));
    }
}

/// Returns ledgers of 41 versions with reversals, of which the leader retains the fewest and the helper the latest 30.
fn create_unequal_pair() -> LedgerPair {
    let mut pair = create_pair(Policy { retained_models: 30, retained_hourly_models: 1, ..create_minimal_policy() });
    pair.leader.apply(Command::SetRetention(create_minimal_policy().get_retention())).unwrap();
    for _ in 0..40 {
        pair.fill_round();
        publish_reversal(&mut pair);
    }
    pair
}

#[test]
fn a_checkpoint_has_the_versions_that_only_its_adopter_retains() {
    let mut pair = create_unequal_pair();
    // The helper's last report of the leader is out of date, and names more than the helper retains.
    let mut own_ledger = pair.helper.clone();
    drop_peer_versions(&mut own_ledger);
    let expected: Vec<BlobId> = own_ledger.get_chain().list_required_blobs().collect();
    // The first iteration precedes any report of these versions.
    for _ in 0..2 {
        let leader = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
        let mut adopter = pair.keys.create_ledger(Party::Helper, &pair.policy);
        adopter.apply(Command::Adopt(Box::new(leader.get_chain().export_checkpoint()))).unwrap();
        assert_eq!(list_models(adopter.get_chain()), Vec::from_iter([0].into_iter().chain(11..=40)));
        assert_eq!(Vec::from_iter(adopter.get_chain().list_required_blobs()), expected);
        pair.exchange_kept_versions();
    }
    assert_eq!(pair.get_chain().get_checkpoint(), pair.helper.get_chain().get_checkpoint());
    assert_eq!(pair.get_chain().list_complete_versions().len(), 31);
}

#[test]
fn versions_that_only_the_other_operator_retains_are_stored_and_not_listed() {
    let mut pair = create_unequal_pair();
    let [own_blobs, expected] = [pair.leader.clone(), pair.helper.clone()].map(|mut ledger| {
        drop_peer_versions(&mut ledger);
        Vec::from_iter(ledger.get_chain().list_required_blobs())
    });
    assert!(own_blobs.len() < expected.len() && !expected.iter().any(|blob| pair.get_chain().is_garbage(blob)));
    pair.exchange_kept_versions();
    let ledger = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
    let chain = ledger.get_chain();
    assert_eq!(list_models(chain), [39, 40]);
    assert!(chain.get_manifest(Version(20)).is_none() && chain.get_operator_updates(Version(20)).is_none());
    assert_eq!(Vec::from_iter(chain.list_required_blobs()), expected);
    assert!(!expected.iter().any(|blob| chain.is_garbage(blob)));
    assert!(chain.list_missing_candidates().1.eq([0].into_iter().chain(11..39).map(Version)));

    pair.helper.apply(Command::SetRetention(create_minimal_policy().get_retention())).unwrap();
    pair.helper.apply(Command::SetRetention(pair.policy.get_retention())).unwrap();
    pair.exchange_kept_versions();
    for chain in [pair.get_chain(), pair.helper.get_chain()] {
        assert_eq!(Vec::from_iter(chain.list_required_blobs()), own_blobs);
        assert!(expected.iter().all(|blob| chain.is_garbage(blob) != own_blobs.contains(blob)));
        assert_eq!(chain.list_missing_candidates().1.count(), 0);
    }
}

#[test]
fn evicted_blobs_are_counted_and_are_neither_required_nor_garbage() {
    let mut pair = create_unequal_pair();
    pair.exchange_kept_versions();
    let blobs = BTreeSet::from_iter(pair.get_chain().list_required_blobs());
    for end in (0..=42).rev() {
        pair.leader.apply(Command::SetEviction(Eviction { end: Version(end), ..Default::default() })).unwrap();
        let chain = pair.get_chain();
        let evicted = &blobs - &chain.list_required_blobs().collect();
        assert!(blobs.iter().all(|blob| chain.is_evicted(blob) == evicted.contains(blob) && !chain.is_garbage(blob)));
        assert_eq!((chain.count_evicted_blobs(), evicted.is_empty()), (evicted.len() as u64, end == 0), "end={end}");
    }
}

#[test]
fn the_eviction_of_a_restored_ledger_ends_with_its_adoption() {
    let mut pair = create_unequal_pair();
    pair.leader.apply(Command::SetEviction(Eviction { end: Version(20), ..Default::default() })).unwrap();
    let backup = pair.leader.clone();
    // A ledger that adopts a single block has lost no part of its log.
    for expected_end in [20, 0] {
        pair.advance_epoch();
        let mut ledger = backup.clone();
        ledger.apply(Command::Adopt(Box::new(pair.helper.get_chain().export_checkpoint()))).unwrap();
        assert_eq!(ledger.get_chain().get_eviction_end(), Version(expected_end));
    }
}

#[test]
fn a_recovered_operator_deletes_nothing_before_the_first_report_of_the_other() {
    let pair = create_unequal_pair();
    let mut adopter = pair.keys.create_ledger(Party::Leader, &create_minimal_policy());
    adopter.apply(Command::Adopt(Box::new(pair.helper.get_chain().export_checkpoint()))).unwrap();
    assert!(!pair.helper.get_chain().list_required_blobs().any(|blob| adopter.get_chain().is_garbage(&blob)));
    assert_eq!(adopter.get_chain().find_first_required_version(), Version(38));
    assert_eq!(adopter.get_chain().list_missing_candidates().1.count(), 0);
}

#[test]
fn a_backfill_brings_only_signed_manifests_of_the_other_operators_models() {
    let mut pair = create_unequal_pair();
    drop_peer_versions(&mut pair.leader);
    pair.exchange_kept_versions();
    let (source, ledger) = (pair.helper.get_chain(), &mut pair.leader);
    let record = source.get_version(Version(20)).unwrap().clone();
    apply_invalid_command(
        ledger,
        Command::BackfillModels(vec![SignedModel::new(record, create_manifest(Version(21)).into())]),
    );
    let known_versions = ledger.get_chain().list_complete_versions();
    for (end, expected_count) in [(41, 16), (23, 13), (0, 0)] {
        let models = source.list_unknown_models(Version(end), &known_versions);
        assert_eq!(models.len(), expected_count);
        ledger.apply(Command::BackfillModels(models)).unwrap();
    }
    assert_eq!(list_models(ledger.get_chain()), [39, 40]);
    let mut adopter = pair.keys.create_ledger(Party::Helper, &pair.policy);
    adopter.apply(Command::Adopt(Box::new(ledger.get_chain().export_checkpoint()))).unwrap();
    assert_eq!(list_models(adopter.get_chain()), list_models(source));
}

#[test]
fn a_checkpoint_has_few_records_and_a_backfill_brings_the_rest() {
    let mut pair = create_pair(Policy::new(2));
    pair.complete_rounds(600);
    let mut ledger = pair.keys.create_ledger(Party::Helper, &pair.policy);
    ledger.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
    assert_eq!(ledger.get_chain().find_missing_records(Version(u64::MAX)), Some(Version(1)..Version(345)));

    let mut forged = (**pair.get_chain().get_version(Version(5)).unwrap()).clone();
    forged.record.list.upload_count += 1;
    apply_invalid_command(&mut ledger, Command::Backfill(vec![forged.into()]));
    let mut later = pair.clone();
    later.complete_rounds(1);
    apply_invalid_command(
        &mut ledger,
        Command::Backfill(vec![later.get_chain().get_latest_version().unwrap().clone()]),
    );

    assert_eq!(backfill_records(&mut ledger, pair.get_chain()), 2);
    assert_eq!(ledger.get_chain().get_checkpoint(), pair.get_chain().get_checkpoint());
}

/// Publishes `round_count` rounds, and returns the leader's log of them.
fn record_rounds(pair: &mut LedgerPair, round_count: u64) -> Vec<Command> {
    let mut log = Vec::new();
    for _ in 0..round_count {
        let next_version = pair.get_chain().get_next_version().0;
        let uploads = [0, 1].map(|index| create_upload(2 * next_version + index, next_version.saturating_sub(1)));
        let submissions = if next_version == 0 { Vec::new() } else { vec![pair.create_submission(&uploads)] };
        let mut commit = |pair: &mut LedgerPair, body: BlockBody| {
            pair.commit_block(body.clone());
            log.extend([
                Command::Propose(body),
                Command::Commit(Box::new(pair.get_chain().get_head().unwrap().clone())),
            ]);
        };
        commit(pair, BlockBody { submissions, ..pair.create_body() });
        commit(pair, BlockBody { publication: pair.create_publication(), ..pair.create_body() });
    }
    log
}

#[test]
fn a_raised_retention_revives_nothing_in_a_replay_a_snapshot_or_an_adoption() {
    let raised = Policy { retained_models: 100, ..Policy::new(2) };
    let mut pair = LedgerPair::new(Keys::new(2, 2), raised.clone());
    let mut log = vec![Command::SetRetention(create_minimal_policy().get_retention())];
    log.extend(record_rounds(&mut pair, 10));
    let deleted: Vec<BlobId> = pair.get_chain().list_required_blobs().collect();
    log.push(Command::SetRetention(raised.get_retention()));
    log.extend(record_rounds(&mut pair, 3));

    let policies = [create_minimal_policy(), raised];
    for (policy, has_report) in policies.into_iter().flat_map(|policy| [(policy.clone(), false), (policy, true)]) {
        let mut replayed = pair.keys.create_ledger(Party::Leader, &policy);
        log.iter().for_each(|command| replayed.apply(command.clone()).unwrap());
        if has_report {
            drop_peer_versions(&mut replayed);
        }
        let restored = pair.keys.restore_ledger(Party::Leader, &policy, &replayed);
        for ledger in [&replayed, &restored] {
            let chain = ledger.get_chain();
            assert_eq!(
                (list_models(chain), chain.get_listed_versions()),
                (vec![8, 9, 10, 11, 12], Version(7)..Version(13))
            );
            let required: BTreeSet<BlobId> = chain.list_required_blobs().collect();
            for blob in &deleted {
                let is_retained = match blob {
                    BlobId::Shard { version, .. } => *version >= Version(8),
                    BlobId::List { round, .. } => round.get_output_version() >= Version(7),
                    _ => panic!("{blob:?} is neither a shard nor a list"),
                };
                // Before its first report, the other operator may retain any version.
                assert_eq!(
                    (required.contains(blob), chain.is_garbage(blob)),
                    (is_retained, has_report && !is_retained)
                );
            }
        }
        let (mut later, mut adopter) = (pair.clone(), restored);
        later.complete_rounds(1);
        adopter.apply(Command::Adopt(Box::new(later.get_chain().export_checkpoint()))).unwrap();
        assert_eq!(list_models(adopter.get_chain()), [8, 9, 10, 11, 12, 13]);
        assert_eq!(adopter.get_chain().get_listed_versions().start, Version(7));
    }
}

#[test]
fn missing_versions_are_not_listed_or_required_and_not_garbage() {
    let mut pair = create_pair(Policy { retained_models: 100, ..Policy::new(2) });
    pair.complete_rounds(5);
    pair.leader.apply(Command::SetRetention(pair.policy.get_retention())).unwrap();
    pair.complete_rounds(5);
    let blobs: Vec<BlobId> = pair.get_chain().list_required_blobs().collect();
    let everything = MissingVersions { list_end: Version(100), models: (0..100).map(Version).collect() };
    pair.leader.apply(Command::SetMissing(everything)).unwrap();

    let mut ledger = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
    let chain = ledger.get_chain();
    // The served models and the lists of the logged policy are never missing.
    assert_eq!((list_models(chain), chain.get_listed_versions()), (vec![9, 10], Version(6)..Version(11)));
    assert_eq!(chain.list_required_blobs().count(), 2 * 2 + 5);
    assert!(!blobs.iter().any(|blob| chain.is_garbage(blob)));
    ledger.apply(Command::SetMissing(MissingVersions::default())).unwrap();
    assert_eq!(Vec::from_iter(ledger.get_chain().list_required_blobs()), blobs);
}

#[test]
fn a_deletion_of_keys_survives_a_snapshot_and_an_earlier_day() {
    let mut pair = create_pair(Policy::new(2));
    for day in [105, 101] {
        pair.leader.apply(Command::ChangeSetting(Change::DeleteSealingKeys(Day(day)), duet_ledger::TermId(1))).unwrap();
    }
    let ledger = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
    assert_eq!(ledger.get_settings().first_key_expiry, Day(105));
}

#[test]
fn the_lists_that_an_empty_ledger_adopts_can_be_missing() {
    let mut pair = LedgerPair::with_initial_version(2);
    pair.complete_rounds(20);
    let mut adopter = pair.keys.create_ledger(Party::Helper, &pair.policy);
    adopter.apply(Command::SetRetention(pair.policy.get_retention())).unwrap();
    adopter.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
    assert!(adopter.get_chain().list_missing_candidates().0.contains(&Version(1)));
}

#[test]
fn the_adoption_after_a_replaced_block_lets_no_list_be_missing() {
    // The helper signs the replacement, or the original with its publication.
    for is_voided in [true, false] {
        let mut pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
        pair.leader.apply(Command::SetRetention(pair.policy.get_retention())).unwrap();
        pair.publish_version();
        pair.complete_rounds(10);
        pair.fill_round();
        let original = BlockBody { publication: pair.create_publication(), ..pair.create_body() };
        let mut leader = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
        leader.apply(Command::Propose(original.clone())).unwrap();
        pair.commit_block(if is_voided { pair.create_body() } else { original });
        leader.apply(Command::Adopt(Box::new(pair.helper.get_chain().export_checkpoint()))).unwrap();
        leader.apply(Command::SetMissing(MissingVersions { list_end: Version(5), ..Default::default() })).unwrap();
        assert_eq!(leader.get_chain().get_listed_versions().start, Version(0), "is_voided={is_voided}");
    }
}

#[test]
fn a_change_of_policy_lets_no_list_be_missing() {
    let mut pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
    pair.leader.apply(Command::SetRetention(pair.policy.get_retention())).unwrap();
    record_rounds(&mut pair, 10);
    let raised = Policy { retained_daily_models: 14, ..Policy::new(2) };
    pair.leader.apply(Command::SetRetention(raised.get_retention())).unwrap();
    pair.leader.apply(Command::SetMissing(MissingVersions { list_end: Version(5), ..Default::default() })).unwrap();
    assert_eq!(pair.leader.get_chain().get_listed_versions(), Version(0)..Version(10));
}

#[test]
fn a_confirmed_list_is_never_missing_again() {
    let mut pair = create_pair(Policy::new(2));
    pair.complete_rounds(10);
    let set_missing = Command::SetMissing(MissingVersions { list_end: Version(7), ..Default::default() });
    pair.leader.apply(Command::SetRetention(pair.policy.get_retention())).unwrap();
    pair.leader.apply(set_missing.clone()).unwrap();
    pair.leader.apply(Command::ConfirmLists(Version(3))).unwrap();
    let mut ledger = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
    assert_eq!(ledger.get_chain().get_listed_versions().start, Version(3));
    ledger.apply(set_missing).unwrap();
    assert_eq!(ledger.get_chain().get_listed_versions().start, Version(3));
}

#[test]
fn an_operator_update_from_before_the_upgrade_outlasts_a_recovery() {
    let mut pair = create_pair(Policy { retained_lists: 30, ..create_minimal_policy() });
    pair.leader.apply(Command::SetRetention(create_minimal_policy().get_retention())).unwrap();
    for _ in 0..40 {
        pair.fill_round();
        publish_reversal(&mut pair);
    }
    let has_update = |ledger: &Ledger| ledger.get_chain().get_operator_updates(Version(20)).is_some();
    assert!(has_update(&pair.helper));
    drop_peer_versions(&mut pair.leader);
    pair.exchange_kept_versions();
    let known_versions = pair.get_chain().list_complete_versions();
    let models = pair.helper.get_chain().list_unknown_models(Version(41), &known_versions);
    pair.leader.apply(Command::BackfillModels(models)).unwrap();
    let mut adopter = pair.keys.create_ledger(Party::Helper, &pair.policy);
    adopter.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
    assert!(has_update(&adopter), "the operator update is lost");
}

#[test]
fn a_backfill_brings_only_signed_operator_updates_and_none_twice() {
    let mut pair = create_unequal_pair();
    drop_peer_versions(&mut pair.leader);
    pair.exchange_kept_versions();
    let (source, ledger, version) = (pair.helper.get_chain(), &mut pair.leader, Version(20));
    let (signed, manifest) = (source.get_version(version).unwrap(), source.get_manifest(version).unwrap());
    let model = SignedModel::new(signed.clone(), manifest.clone());
    ledger.apply(Command::BackfillModels(vec![model])).unwrap();
    let forged = borsh::to_vec(&(signed, Some(manifest), source.get_operator_updates(Version(21)).unwrap())).unwrap();
    apply_invalid_command(ledger, Command::BackfillModels(vec![borsh::from_slice(&forged).unwrap()]));
    for expected_count in [16, 13, 0] {
        let models = source.list_unknown_models(Version(41), &ledger.get_chain().list_complete_versions());
        assert_eq!(models.len(), expected_count);
        ledger.apply(Command::BackfillModels(models)).unwrap();
    }
    assert_eq!(ledger.get_chain().get_checkpoint(), source.get_checkpoint());
}
