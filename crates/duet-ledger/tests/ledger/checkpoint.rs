//! An operator adopts only a checkpoint that both operators signed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{
    AgreedCatalogUpdate, Batch, BlockBody, CatalogUpdate, Checkpoint, Command, FileSet, LedgerError, Manifest,
    RetentionState, Rules, ScheduledChange,
};
use duet_protocol::{
    CosignedHeader, Digest, Loss, MutableParameters, OperatorUpdate, Party, Round, SignedVersion, UploadId, Version,
    decode, encode,
};
use rayon::prelude::*;

use crate::changes::publish_reversal;
use crate::cosigning::apply_invalid_command;
use crate::fixture::{Keys, LedgerPair, create_populated_pair};

pub type ExtensionV3 = (Version, BTreeMap<u64, u64>, Round);
pub type ExtensionV4 = (u64, Round, Option<RetentionState>, Option<MutableParameters>, LossState, CatalogState);
pub type ExtensionV5 = (LibraryState, Version, Option<Round>, BTreeMap<Round, Digest>, u64);
type LibraryState = ([(Round, [u32; 3]); 2], u32, Round, Version);
pub type Devices = BTreeMap<Round, Vec<[u8; 8]>>;
type CatalogState = (u64, Option<(Round, CatalogUpdate)>, Vec<AgreedCatalogUpdate>, Vec<(u64, u32)>);
type LossState = (BTreeMap<Version, Vec<Loss>>, FileSet, Version, BTreeMap<u32, (u64, Digest)>, [u64; 3]);
type ChangeState = (u64, Option<MutableParameters>, Option<ScheduledChange>);

/// The fields of a [`Checkpoint`], as a deviating operator can write them. `T` is what the rules from 3 on add to
/// the summary, and `D` what they add after it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct CheckpointFields<T = (ExtensionV3, ExtensionV4, ExtensionV5), D = Devices> {
    pub head: Option<CosignedHeader>,
    pub rules: Rules,
    pub counters: (u64, Round, u32, Version, Digest),
    pub running_hashes: [BTreeMap<u64, Digest>; 2],
    pub extension: (Round, [u32; 2], Digest, ChangeState),
    pub later_extensions: T,
    devices: D,
    batches: BTreeMap<Round, Vec<Batch>>,
    pub segments: BTreeMap<u64, Vec<Digest>>,
    lists: BTreeMap<Round, Vec<UploadId>>,
    hour_marks: Vec<(u64, Version)>,
    pub history: BTreeMap<Version, SignedVersion>,
    pub manifests: BTreeMap<Version, Manifest>,
    pub operator_updates: BTreeMap<Version, Vec<OperatorUpdate>>,
}

#[test]
fn a_change_to_any_byte_is_refused() {
    let pair = create_populated_pair();
    let bytes = encode(pair.get_chain().get_checkpoint());
    let verify =
        |bytes: &[u8]| decode::<Checkpoint>(bytes).is_ok_and(|state| state.verify(&pair.keys.deployment).is_ok());
    assert!(verify(&bytes));
    (0..bytes.len()).into_par_iter().for_each(|offset| {
        let mut altered = bytes.clone();
        altered[offset] ^= 1 << (offset % 8);
        assert!(!verify(&altered), "a change at offset {offset} was accepted");
    });
}

#[test]
fn a_removed_added_or_reordered_element_is_refused() {
    type Alteration = fn(&mut CheckpointFields);
    let alterations: [(&str, Alteration); _] = [
        ("head", |fields| fields.head = None),
        ("summary", |fields| fields.head = Some(fields.history[&Version(3)].header.clone())),
        ("batches", |fields| _ = fields.batches.pop_last()),
        ("batches", |fields| _ = fields.batches.insert(Round(9), Vec::new())),
        ("batches", |fields| fields.batches.get_mut(&Round(3)).unwrap().reverse()),
        ("segments", |fields| _ = fields.segments.pop_first()),
        ("segments", |fields| _ = fields.segments.get_mut(&1).unwrap().pop()),
        ("history", |fields| fields.history.clear()),
        ("history", |fields| _ = fields.history.pop_last()),
        ("history", |fields| fields.history.get_mut(&Version(1)).unwrap().record.list.upload_count += 1),
        ("history", |fields| _ = fields.history.insert(Version(0), fields.history[&Version(1)].clone())),
        ("devices", |fields| _ = fields.devices.pop_first()),
        ("devices", |fields| fields.devices.get_mut(&Round(2)).unwrap().reverse()),
        ("hour marks", |fields| fields.hour_marks.clear()),
        ("summary", |fields| fields.later_extensions.0.0 = Version(1)),
        ("summary", |fields| fields.later_extensions.0.1.clear()),
        ("summary", |fields| fields.later_extensions.0.2 = Round(4)),
        ("manifests", |fields| fields.manifests.get_mut(&Version(3)).unwrap().serving_shards.push(Digest::default())),
        ("lists", |fields| _ = fields.history.remove(&Version(2))),
        ("lists", |fields| _ = fields.lists.pop_first()),
        ("lists", |fields| fields.lists.get_mut(&Round(2)).unwrap().reverse()),
        ("manifests", |fields| _ = fields.manifests.pop_last()),
        ("manifests", |fields| _ = fields.manifests.insert(Version(4), fields.manifests[&Version(3)].clone())),
    ];
    let pair = create_populated_pair();
    let original: CheckpointFields = decode(&encode(pair.get_chain().get_checkpoint())).unwrap();
    for (index, (expected, alter)) in alterations.into_iter().enumerate() {
        let mut fields = original.clone();
        alter(&mut fields);
        let checkpoint: Checkpoint = decode(&encode(&fields)).unwrap();
        let error = checkpoint.verify(&pair.keys.deployment).unwrap_err();
        assert!(matches!(error, LedgerError::Checkpoint(name) if name == expected), "alteration {index}: {error}");
        let mut ledger = pair.keys.create_ledger(Party::Helper, &pair.policy);
        apply_invalid_command(&mut ledger, Command::Adopt(Box::new(checkpoint)));

        // A snapshot holds two bytes of format, the checkpoint, and then the pending block and the settings.
        let (snapshot, length) =
            (borsh::to_vec(&pair.helper.take_snapshot()).unwrap(), borsh::object_length(&original));
        let altered = [&snapshot[..2], &borsh::to_vec(&fields).unwrap(), &snapshot[2 + length.unwrap()..]].concat();
        let error = ledger.restore_snapshot(borsh::from_slice(&altered).unwrap()).unwrap_err();
        assert!(matches!(error, LedgerError::Diverged { .. }), "alteration {index}: {error}");
        assert_eq!(ledger.get_chain().get_height(), 0);
    }
}

#[test]
fn a_return_to_earlier_rules_is_refused() {
    let pair = create_populated_pair();
    let bytes = encode(pair.get_chain().get_checkpoint());
    let fields: CheckpointFields = decode(&bytes).unwrap();
    let start = (&fields.head, fields.rules, fields.counters, &fields.running_hashes, &fields.extension);
    let rest = &bytes[encode(&(start, &fields.later_extensions, &fields.devices)).len()..];
    for rules in [Rules::V1, Rules::V2] {
        let altered = [&encode(&(start.0, rules, start.2, start.3, start.4)), rest].concat();
        let error = decode::<Checkpoint>(&altered).unwrap().verify(&pair.keys.deployment).unwrap_err();
        assert!(matches!(error, LedgerError::Checkpoint("summary")), "{rules:?}: {error}");
    }
}

#[test]
fn a_checkpoint_of_another_deployment_is_refused() {
    let pair = create_populated_pair();
    let error = pair.get_chain().get_checkpoint().verify(&Keys::new(1, 2).deployment).unwrap_err();
    assert!(matches!(error, LedgerError::Protocol(_)), "{error}");
}

#[test]
fn an_adoption_keeps_nothing_of_a_voided_publication() {
    for is_published_again in [false, true] {
        let mut pair = LedgerPair::with_initial_version(2);
        pair.fill_round();
        publish_reversal(&mut pair);
        pair.fill_round();
        // This publication has a record, a manifest and an operator update, which is the reversal.
        let mut leader = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
        leader
            .apply(Command::Propose(BlockBody { publication: pair.create_publication(), ..pair.create_body() }))
            .unwrap();
        let mut helper = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);
        helper.apply(Command::Append(Box::new(leader.get_pending().unwrap().0.clone()))).unwrap();
        assert!(helper.get_chain().get_operator_updates(Version(2)).is_some());

        pair.commit_block(pair.create_body());
        let publication = pair.create_publication().filter(|_| is_published_again);
        pair.commit_block(BlockBody { publication, ..pair.create_body() });
        helper.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
        let is_equal = helper.get_chain().get_checkpoint() == pair.get_chain().get_checkpoint();
        assert!(is_equal, "the states differ with is_published_again={is_published_again}");
        pair.keys.restore_ledger(Party::Helper, &pair.policy, &helper);
    }
}
