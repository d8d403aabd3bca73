//! Which models, records and lists both operators keep, and that nothing else can make one delete them.

use std::collections::BTreeSet;

use duet_ledger::{
    BlobId, BlockBody, Chain, Change, Command, CosignedChange, EPOCHS_PER_HOUR, Ledger, Policy, RetentionPolicy,
    SignedModel,
};
use duet_protocol::{Day, MutableParameters, ParameterOptions, Party, Version, decode, encode};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::changes::{publish_reversal, sign_agreement};
use crate::checkpoint::CheckpointFields;
use crate::cosigning::apply_invalid_command;
use crate::fixture::{Keys, LedgerPair, create_manifest, create_upload};
use crate::time::{EPOCHS_PER_DAY, skip_epochs};

fn create_pair(retention: RetentionPolicy) -> LedgerPair {
    let mut pair = LedgerPair::new(Keys::with_retention(retention), Policy::new(2));
    pair.publish_version();
    pair
}

pub fn create_minimal_policy() -> RetentionPolicy {
    RetentionPolicy::from_counts(2, 3)
}

pub fn list_models(chain: &Chain) -> Vec<u64> {
    chain.list_retained_models().map(|model| model.version.0).collect()
}

/// Returns a ledger that has lost its log, and has adopted the state of `source`.
pub fn recover_ledger(pair: &LedgerPair, source: &Ledger) -> Ledger {
    let mut ledger = pair.keys.create_ledger(Party::Helper, &Policy::new(2));
    ledger.apply(Command::Adopt(Box::new(source.get_chain().export_checkpoint()))).unwrap();
    ledger
}

/// Commits a block in which `signer` endorses a change of the parameters to `options`.
pub fn commit_options(pair: &mut LedgerPair, options: ParameterOptions, signer: Party) {
    let parameters = MutableParameters { options, ..(&pair.get_chain().get_parameters()).into() };
    let agreement = Some(sign_agreement(pair, CosignedChange::SetParameters(parameters), signer));
    pair.commit_block(BlockBody { agreement, ..pair.create_body() });
}

/// Returns the number of messages that it takes.
pub fn backfill_records(ledger: &mut Ledger, source: &Chain) -> usize {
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
        let mut pair = create_pair(RetentionPolicy {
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
fn a_change_of_the_retention_needs_both_operators_and_does_not_wait_for_its_round() {
    let mut pair = create_pair(RetentionPolicy::from_counts(100, 100));
    pair.complete_rounds(10);
    // As on full disks, the open round cannot reach its minimum size.
    pair.submit_uploads(&[create_upload(0, 10)]);
    let options = ParameterOptions { retained_models: Some(3), ..Default::default() };
    commit_options(&mut pair, options, Party::Leader);
    assert_eq!(list_models(pair.helper.get_chain()), Vec::from_iter(0..=10));
    commit_options(&mut pair, options, Party::Helper);
    for chain in [pair.get_chain(), pair.helper.get_chain()] {
        assert_eq!(chain.get_scheduled_change().unwrap().round, None);
        assert_eq!((list_models(chain), chain.get_listed_versions().start), (vec![8, 9, 10], Version(0)));
        assert_eq!(chain.get_retention_policy(), Some(RetentionPolicy::from_counts(3, 100)));
    }
}

#[test]
fn an_operators_own_setting_has_no_effect_on_a_new_deployment() {
    let policy = Policy { legacy_retention: Some(RetentionPolicy::from_counts(100, 100)), ..Policy::new(2) };
    let mut pair = LedgerPair::new(Keys::with_retention(create_minimal_policy()), policy);
    pair.publish_version();
    pair.complete_rounds(5);
    assert_eq!(list_models(pair.get_chain()), [4, 5]);
}

#[test]
fn no_change_of_the_retention_revives_a_version_in_any_ledger() {
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let draw_policy = |rng: &mut ChaCha8Rng| RetentionPolicy {
            retained_hourly_models: rng.random_range(0..3),
            ..RetentionPolicy::from_counts(rng.random_range(2..8), rng.random_range(3..12))
        };
        let mut pair = create_pair(draw_policy(&mut rng));
        let (mut blobs, mut garbage) = (BTreeSet::new(), BTreeSet::new());
        for _ in 0..40 {
            match rng.random_range(0..6) {
                0 => skip_epochs(&mut pair, EPOCHS_PER_HOUR),
                1 => {
                    commit_options(&mut pair, draw_policy(&mut rng).into(), Party::Helper);
                    pair.publish_version();
                }
                _ => pair.complete_rounds(1),
            }
            let required = BTreeSet::from_iter(pair.get_chain().list_required_blobs());
            blobs.extend(required.clone());
            assert!((&blobs - &required).is_superset(&garbage), "seed {seed}");
            garbage = &blobs - &required;
            let restored = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
            for ledger in [&pair.leader, &pair.helper, &restored, &recover_ledger(&pair, &pair.leader)] {
                let chain = ledger.get_chain();
                assert_eq!(BTreeSet::from_iter(chain.list_required_blobs()), required, "seed {seed}");
                assert!(blobs.iter().all(|blob| chain.is_garbage(blob) == garbage.contains(blob)), "seed {seed}");
                assert_eq!(chain.get_listed_versions(), pair.get_chain().get_listed_versions(), "seed {seed}");
                assert_eq!(chain.find_missing_records(Version(u64::MAX)), None, "seed {seed}");
            }
        }
        assert!(!garbage.is_empty(), "seed {seed}");
    }
}

/// Returns ledgers of 41 versions with reversals that retain version 0 and the latest 30, and a ledger that has adopted
/// their state without the records, manifests and operator updates before version 38.
fn adopt_truncated_checkpoint() -> (LedgerPair, Ledger) {
    let mut pair = create_pair(RetentionPolicy { retained_hourly_models: 1, ..RetentionPolicy::from_counts(30, 3) });
    for _ in 0..40 {
        pair.fill_round();
        publish_reversal(&mut pair);
    }
    let mut fields: CheckpointFields = decode(&encode(pair.get_chain().get_checkpoint())).unwrap();
    fields.history = fields.history.split_off(&Version(38));
    fields.manifests = fields.manifests.split_off(&Version(38));
    fields.operator_updates = fields.operator_updates.split_off(&Version(38));
    let mut ledger = pair.keys.create_ledger(Party::Helper, &pair.policy);
    ledger.apply(Command::Adopt(decode(&encode(&fields)).unwrap())).unwrap();
    (pair, ledger)
}

#[test]
fn a_checkpoint_that_omits_old_versions_deletes_nothing() {
    let (pair, mut ledger) = adopt_truncated_checkpoint();
    let chain = ledger.get_chain();
    assert!(!pair.get_chain().list_required_blobs().any(|blob| chain.is_garbage(&blob)));
    assert_eq!(chain.find_missing_records(Version(u64::MAX)), Some(Version(11)..Version(38)));
    assert!(chain.is_model_retained(Version(20)) && chain.get_manifest(Version(20)).is_none());
    backfill_records(&mut ledger, pair.get_chain());
    assert!(ledger.get_chain().lacks_operator_updates(Version(20)));
    assert!(!pair.get_chain().lacks_operator_updates(Version(20)));
}

#[test]
fn a_backfill_brings_only_signed_manifests_and_operator_updates_and_none_twice() {
    let (pair, mut ledger) = adopt_truncated_checkpoint();
    let (source, ledger, version) = (pair.get_chain(), &mut ledger, Version(20));
    let (signed, manifest) = (source.get_version(version).unwrap(), source.get_manifest(version).unwrap());
    let forged = SignedModel::new(signed.clone(), create_manifest(Version(21)).into());
    apply_invalid_command(ledger, Command::BackfillModels(vec![forged]));
    ledger.apply(Command::BackfillModels(vec![SignedModel::new(signed.clone(), manifest.clone())])).unwrap();
    let forged = borsh::to_vec(&(signed, Some(manifest), source.get_operator_updates(Version(21)).unwrap())).unwrap();
    apply_invalid_command(ledger, Command::BackfillModels(vec![borsh::from_slice(&forged).unwrap()]));
    for expected_count in [16, 12, 0] {
        let models = source.list_unknown_models(Version(41), &ledger.get_chain().list_complete_versions());
        assert_eq!(models.len(), expected_count);
        ledger.apply(Command::BackfillModels(models)).unwrap();
    }
    assert_eq!(ledger.get_chain().get_checkpoint(), source.get_checkpoint());
}

#[test]
fn a_checkpoint_has_few_records_and_a_backfill_brings_the_rest() {
    let mut pair = create_pair(RetentionPolicy::default());
    pair.complete_rounds(600);
    let mut ledger = recover_ledger(&pair, &pair.leader);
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

#[test]
fn a_deletion_of_keys_survives_a_snapshot_and_an_earlier_day() {
    let mut pair = create_pair(RetentionPolicy::default());
    for day in [105, 101] {
        pair.leader.apply(Command::ChangeSetting(Change::DeleteSealingKeys(Day(day)), duet_ledger::TermId(1))).unwrap();
    }
    let ledger = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
    assert_eq!(ledger.get_settings().first_key_expiry, Day(105));
}
