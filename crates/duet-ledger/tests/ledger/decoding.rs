//! Seeded fuzzing: a corrupt message never causes a panic, and each value has one encoding.

use duet_ledger::{BlockBody, Command, LedgerSnapshot, SubmissionResult};
use duet_protocol::Round;

use crate::fixture::{LedgerPair, create_populated_pair, create_upload};
use crate::fuzzer::fuzz_decoder;

fn create_full_body(pair: &mut LedgerPair) -> BlockBody {
    let submissions = vec![pair.create_submission(&[create_upload(7, 3), create_upload(8, 0)])];
    BlockBody { publication: pair.create_publication(), submissions, seal: Some(Round(4)), ..pair.create_body() }
}

#[test]
fn the_helper_cosigns_every_body_that_decodes() {
    let mut pair = create_populated_pair();
    fuzz_decoder(&create_full_body(&mut pair), |body| _ = pair.clone().commit_block(body));
}

#[test]
fn a_corrupt_command_never_changes_the_helpers_chain() {
    let mut pair = create_populated_pair();
    let (body, helper) = (create_full_body(&mut pair), pair.helper.clone());
    let mut leader = pair.leader.clone();
    leader.apply(Command::Propose(body.clone())).unwrap();
    pair.commit_block(body);
    let append = Command::Append(Box::new(leader.get_pending().unwrap().0.clone()));
    for original in [append, Command::Adopt(Box::new(pair.get_chain().get_checkpoint().clone()))] {
        fuzz_decoder(&original, |command| assert_eq!(command == original, helper.clone().apply(command).is_ok()));
    }
}

#[test]
fn snapshots_and_results_have_one_encoding() {
    let mut pair = create_populated_pair();
    let body = create_full_body(&mut pair);
    let block = pair.commit_block(body);
    fuzz_decoder::<LedgerSnapshot>(&pair.leader.take_snapshot(), drop);
    fuzz_decoder::<Vec<SubmissionResult>>(&block.list_results(pair.get_chain().get_head().unwrap()), drop);
}
