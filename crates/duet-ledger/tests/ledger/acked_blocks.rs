//! A chain covers its own acked blocks, and none of a fork.

use duet_ledger::{AckedBlock, BlockBody, Command, TermId};
use duet_protocol::Party;

use crate::fixture::{LedgerPair, create_upload};

fn list_upload(pair: &mut LedgerPair, term_number: u64) -> AckedBlock {
    let chain = pair.get_chain();
    let upload = create_upload(chain.get_height(), chain.get_next_version().0 - 1);
    let (submissions, publication) = (vec![pair.create_submission(&[upload])], pair.create_publication());
    let block =
        pair.commit_block(BlockBody { term_id: TermId(term_number), submissions, publication, ..pair.create_body() });
    let acked_block = block.list_results(pair.get_chain().get_head().unwrap())[0].acked_block.unwrap();
    assert_eq!(acked_block.height, block.header.height);
    acked_block
}

#[test]
fn a_longer_fork_does_not_cover_a_lost_block() {
    let mut pair = LedgerPair::with_initial_version(4);
    let common_block = list_upload(&mut pair, 1);
    let mut fork = pair.clone();
    pair.advance_epoch();
    assert_eq!(pair.get_chain().get_acked_blocks().get_latest(), Some(common_block));
    let lost_block = list_upload(&mut pair, 1);
    for term_number in 2..200 {
        list_upload(&mut fork, term_number);
        let blocks = fork.helper.get_chain().get_acked_blocks();
        assert!(blocks.covers(common_block) && !blocks.covers(lost_block));
    }
}

#[test]
fn a_chain_covers_the_blocks_of_terms_that_it_no_longer_lists() {
    let mut pair = LedgerPair::with_initial_version(4);
    let blocks = Vec::from_iter((0..600).map(|index| list_upload(&mut pair, 1000 - index / 2)));
    let acked_blocks = pair.get_chain().get_acked_blocks();
    assert_eq!(acked_blocks.iter().count(), 256);
    assert!(blocks.into_iter().all(|block| acked_blocks.covers(block)));
}

#[test]
fn a_snapshot_keeps_the_confirmed_block() {
    let mut pair = LedgerPair::with_initial_version(4);
    let block = list_upload(&mut pair, 1);
    pair.helper.apply(Command::ConfirmBlock(block)).unwrap();
    assert_eq!(pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper).get_confirmed_block(), Some(block));
}
