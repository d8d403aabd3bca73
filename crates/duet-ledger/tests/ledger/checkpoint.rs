//! An operator adopts only a checkpoint that both operators signed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{Batch, Checkpoint, Command, LedgerError};
use duet_protocol::{CosignedHeader, Digest, Party, Round, SignedVersion, UploadId, Version, decode, encode};
use rayon::prelude::*;

use crate::cosigning::apply_invalid_command;
use crate::fixture::{Keys, create_populated_pair};

/// The fields of a [`Checkpoint`], as a deviating operator can write them.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct CheckpointFields {
    head: Option<CosignedHeader>,
    counters: (u64, Round, u32, Version, Digest),
    running_hashes: [BTreeMap<u64, Digest>; 2],
    batches: BTreeMap<Round, Vec<Batch>>,
    segments: BTreeMap<u64, Vec<Digest>>,
    lists: BTreeMap<Round, Vec<UploadId>>,
    history: Vec<SignedVersion>,
    manifests: BTreeMap<Version, Vec<Digest>>,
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
    let alterations: [(&str, Alteration); 15] = [
        ("head", |fields| fields.head = None),
        ("summary", |fields| fields.head = Some(fields.history[3].header.clone())),
        ("batches", |fields| _ = fields.batches.pop_last()),
        ("batches", |fields| _ = fields.batches.insert(Round(9), Vec::new())),
        ("batches", |fields| fields.batches.get_mut(&Round(3)).unwrap().reverse()),
        ("segments", |fields| _ = fields.segments.pop_first()),
        ("segments", |fields| _ = fields.segments.get_mut(&1).unwrap().pop()),
        ("history", |fields| fields.history.clear()),
        ("history", |fields| _ = fields.history.pop()),
        ("history", |fields| _ = fields.history.remove(1)),
        ("lists", |fields| _ = fields.history.drain(..3)),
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
    }
}

#[test]
fn a_checkpoint_of_another_deployment_is_refused() {
    let pair = create_populated_pair();
    let error = pair.get_chain().get_checkpoint().verify(&Keys::new(1, 2).deployment).unwrap_err();
    assert!(matches!(error, LedgerError::Protocol(_)), "{error}");
}
