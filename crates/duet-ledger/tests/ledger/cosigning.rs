//! The three commits of a block, the helper's checks of the leader, and snapshots.

use duet_ledger::{BlockBody, Change, Command, CosignReply, Ledger, LedgerError, Proposal};
use duet_protocol::{BlockHeader, Party, Round, SealingKeyId, Signed};

use crate::fixture::{LedgerPair, create_digest, create_upload};

/// Returns the error of a command that must fail validation, and must change nothing if it is applied anyway.
pub fn apply_invalid_command(ledger: &mut Ledger, command: Command) -> LedgerError {
    let snapshot = ledger.take_snapshot();
    let error = ledger.validate(&command).unwrap_err();
    ledger.apply(command).unwrap_err();
    assert_eq!(ledger.take_snapshot(), snapshot);
    error
}

fn propose_upload(pair: &mut LedgerPair, number: u64) -> Box<Proposal> {
    let submissions = vec![pair.create_submission(&[create_upload(number, 0)])];
    pair.leader.apply(Command::Propose(BlockBody { submissions, ..pair.create_body() })).unwrap();
    Box::new(pair.leader.get_pending().unwrap().0.clone())
}

#[test]
fn a_pending_block_has_no_effect_until_the_helper_signs_it() {
    let mut pair = LedgerPair::with_initial_version(2);
    let head = pair.get_chain().get_head().unwrap().clone();
    let error = apply_invalid_command(&mut pair.leader, Command::Commit(Box::new(head.clone())));
    assert!(matches!(error, LedgerError::Stale { current: 1, actual: 1 }));
    let proposal = propose_upload(&mut pair, 0);
    assert_eq!(pair.get_chain().get_open_upload_count(), 0);
    let error = apply_invalid_command(&mut pair.leader, Command::Propose(BlockBody::default()));
    assert!(matches!(error, LedgerError::BlockPending(2)));
    for signature in [head.helper_signature, proposal.header.signature] {
        assert!(matches!(
            apply_invalid_command(&mut pair.leader, Command::Commit(Box::new(proposal.attach_signature(signature)))),
            LedgerError::Protocol(_)
        ));
    }
}

#[test]
fn each_operator_refuses_the_commands_of_the_other() {
    let mut pair = LedgerPair::with_initial_version(2);
    let proposal = propose_upload(&mut pair, 0);
    let errors = [
        apply_invalid_command(&mut pair.helper, Command::Propose(proposal.body.clone())),
        apply_invalid_command(
            &mut pair.helper,
            Command::Commit(Box::new(proposal.attach_signature(proposal.header.signature))),
        ),
        apply_invalid_command(&mut pair.leader, Command::Append(proposal)),
    ];
    assert!(errors.iter().all(|error| matches!(error, LedgerError::WrongParty(_))), "{errors:?}");
}

#[test]
fn the_helper_signs_only_the_header_that_it_computes_and_the_leader_signed() {
    let mut pair = LedgerPair::with_initial_version(2);
    let proposal = propose_upload(&mut pair, 0);
    let (header, digest) = (&proposal.header.value, create_digest(0));
    let sign = |party, header| Signed::new(pair.keys.get_identity_key(party), pair.keys.deployment.get_id(), header);
    let false_headers = [
        sign(Party::Helper, header.clone()),
        sign(Party::Leader, BlockHeader { height: 3, ..header.clone() }),
        sign(Party::Leader, BlockHeader { previous_hash: digest, ..header.clone() }),
        sign(Party::Leader, BlockHeader { body_hash: digest, ..header.clone() }),
        sign(Party::Leader, BlockHeader { state_hash: digest, ..header.clone() }),
        sign(Party::Leader, BlockHeader { ack_root: digest, ..header.clone() }),
        sign(Party::Leader, BlockHeader { record_hash: digest, ..header.clone() }),
    ];
    for header in false_headers {
        apply_invalid_command(&mut pair.helper, Command::Append(Box::new(Proposal { header, ..*proposal.clone() })));
    }
    let body = BlockBody { seal: Some(Round(0)), ..proposal.body.clone() };
    apply_invalid_command(&mut pair.helper, Command::Append(Box::new(Proposal { body, ..*proposal.clone() })));
    pair.helper.apply(Command::Append(proposal)).unwrap();
}

#[test]
fn the_helper_signs_one_block_for_each_height() {
    let mut pair = LedgerPair::with_initial_version(2);
    let (rival, proposal) = (propose_upload(&mut pair.clone(), 1), propose_upload(&mut pair, 0));
    assert_eq!(pair.helper.get_cosign_reply(&proposal.header.value), None);
    pair.helper.apply(Command::Append(proposal.clone())).unwrap();
    let signature = pair.helper.get_chain().get_head().unwrap().helper_signature;
    assert_eq!(pair.helper.get_cosign_reply(&proposal.header.value), Some(CosignReply::Signed(signature)));
    assert_eq!(pair.helper.get_cosign_reply(&rival.header.value), Some(CosignReply::LeaderIsBehind));
    for proposal in [rival, proposal] {
        let error = apply_invalid_command(&mut pair.helper, Command::Append(proposal));
        assert!(matches!(error, LedgerError::Stale { current: 2, actual: 2 }));
    }
}

#[test]
fn an_emptied_ledger_adopts_the_other_and_still_deduplicates() {
    for party in [Party::Leader, Party::Helper] {
        let mut pair = LedgerPair::with_initial_version(2);
        let expected = pair.submit_uploads(&[create_upload(0, 0)]);
        pair.complete_rounds(1);
        let adoption = Command::Adopt(Box::new(pair.get_chain().get_checkpoint().clone()));
        let mut emptied = pair.keys.create_ledger(party, &pair.policy);
        if party == Party::Leader {
            emptied.apply(Command::Propose(BlockBody::default())).unwrap();
            let header = &emptied.get_pending().unwrap().1.header;
            assert_eq!(pair.helper.get_cosign_reply(header), Some(CosignReply::LeaderIsBehind));
        } else {
            let header = pair.get_chain().execute(&BlockBody::default()).header;
            assert_eq!(emptied.get_cosign_reply(&header), Some(CosignReply::HelperIsBehind));
        }
        emptied.apply(adoption.clone()).unwrap();
        assert!(matches!(apply_invalid_command(&mut emptied, adoption), LedgerError::Stale { .. }));
        *(if party == Party::Leader { &mut pair.leader } else { &mut pair.helper }) = emptied;
        assert_eq!(pair.submit_uploads(&[create_upload(0, 0)]), expected);
    }
}

#[test]
fn a_shorter_checkpoint_is_refused() {
    let mut pair = LedgerPair::with_initial_version(2);
    let adoption = Command::Adopt(Box::new(pair.get_chain().get_checkpoint().clone()));
    pair.fill_round();
    let error = apply_invalid_command(&mut pair.helper, adoption);
    assert!(matches!(error, LedgerError::Stale { current: 2, actual: 1 }));
}

#[test]
fn a_snapshot_holds_the_pending_block_and_the_settings() {
    let mut pair = LedgerPair::with_initial_version(2);
    let proposal = propose_upload(&mut pair, 0);
    let set_draining = |address: &str, is_draining| Change::SetDraining { address: address.into(), is_draining };
    let rotation = Change::RotateSealingKey(SealingKeyId([3; 16]));
    for change in
        [Change::SetPaused(true), rotation, set_draining("a", true), set_draining("b", true), set_draining("a", false)]
    {
        pair.leader.apply(Command::ChangeSetting(change, duet_ledger::TermId(1))).unwrap();
    }
    let restored = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
    assert_eq!(restored.get_pending().unwrap().0, *proposal);
    let settings = restored.get_settings();
    assert_eq!((settings.is_paused, settings.sealing_key_id), (true, SealingKeyId([3; 16])));
    assert_eq!(Vec::from_iter(&settings.draining_addresses), ["b"]);
}

#[test]
fn a_validated_proposal_is_reused_only_for_the_same_body_and_chain() {
    let mut pair = LedgerPair::with_initial_version(2);
    let body = BlockBody { advances_epoch: true, ..pair.create_body() };
    pair.leader.validate(&Command::Propose(pair.create_body())).unwrap();
    pair.commit_block(body.clone());

    // A clone shares the validated block.
    let earlier_leader = pair.leader.clone();
    pair.leader.validate(&Command::Propose(body.clone())).unwrap();
    pair.commit_block(body.clone());
    earlier_leader.validate(&Command::Propose(body.clone())).unwrap();
    let expected = pair.helper.get_chain().execute(&body).header;
    assert_eq!(pair.commit_block(body).header, expected);
}

/// Runs the commands that the primaries log for the leader's next block, and returns the first error.
fn cosign_next_block(pair: &mut LedgerPair) -> Result<(), LedgerError> {
    let proposal = propose_upload(pair, 1);
    let header = proposal.header.value.clone();
    if let Some(CosignReply::HelperIsBehind) = pair.helper.get_cosign_reply(&header) {
        pair.helper.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint())))?;
    }
    pair.helper.validate(&Command::Append(proposal))?;
    pair.cosign_pending_block();
    Ok(())
}

/// The helper signs a block's replacement, is restored from before it, and signs the original, which the leader
/// commits. It is then restored to the replacement. The control restores it to the earlier backup again.
#[test]
fn a_helper_that_is_restored_to_the_replacement_of_the_last_block_signs_the_next() {
    for has_replacement in [false, true] {
        let mut pair = LedgerPair::with_initial_version(2);
        let mut backup = pair.clone();
        if has_replacement {
            backup.commit_block(backup.create_body());
        }
        pair.submit_uploads(&[create_upload(0, 0)]);
        let block_count = pair.get_chain().get_height();
        pair.helper = backup.helper;
        if let Err(error) = cosign_next_block(&mut pair) {
            panic!("the helper refuses the next block with has_replacement={has_replacement}: {error}");
        }
        assert_eq!(pair.get_chain().get_height(), block_count + 1);
        assert_eq!(pair.helper.get_chain().get_head(), pair.get_chain().get_head());
    }
}

/// Another primary can log the adoption between the validation of a command and its entry.
#[test]
fn the_replacement_of_the_last_block_supersedes_the_commands_of_the_next() {
    let mut pair = LedgerPair::with_initial_version(2);
    let mut branch = pair.clone();
    branch.commit_block(branch.create_body());
    pair.submit_uploads(&[create_upload(0, 0)]);
    let append = Command::Append(propose_upload(&mut pair, 1));
    let mut signer = pair.helper.clone();
    signer.apply(append.clone()).unwrap();
    let commit = Command::Commit(Box::new(signer.get_chain().get_head().unwrap().clone()));
    for (ledger, command) in [(&mut pair.helper, append), (&mut pair.leader, commit)] {
        ledger.validate(&command).unwrap();
        ledger.apply(Command::Adopt(Box::new(branch.get_chain().export_checkpoint()))).unwrap();
        assert!(matches!(ledger.apply(command), Err(LedgerError::WrongPredecessor(3))));
        assert_eq!(ledger.get_chain().get_head(), branch.get_chain().get_head());
    }
}
