//! The ledger's time cannot run faster than the helper's clock.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{
    BlockBody, Checkpoint, Command, EPOCH_DURATION, EPOCHS_PER_HOUR, NextBlock, ProposalGuard, Proposer, Rules,
};
use duet_protocol::{Domain, decode, encode, hash_value};

use crate::checkpoint::{CheckpointFields, Devices, ExtensionV3, ExtensionV4, ExtensionV5};
use crate::fixture::{LedgerPair, PARTIES};

pub const EPOCHS_PER_DAY: u64 = 24 * EPOCHS_PER_HOUR;

/// Has both ledgers adopt the state that `epoch_count` empty epochs lead to. Only the last epoch is executed, so no other
/// may start a day if the round sizes matter.
pub fn skip_epochs(pair: &mut LedgerPair, epoch_count: u64) {
    let rules = pair.get_chain().get_rules();
    let checkpoint = match rules {
        Rules::V1 | Rules::V2 => sign_later_checkpoint::<(), ()>(pair, epoch_count),
        Rules::V3 => sign_later_checkpoint::<ExtensionV3, ()>(pair, epoch_count),
        Rules::V4 => sign_later_checkpoint::<(ExtensionV3, ExtensionV4), ()>(pair, epoch_count),
        Rules::V5 => sign_later_checkpoint::<(ExtensionV3, ExtensionV4, ExtensionV5), Devices>(pair, epoch_count),
    };
    for ledger in [&mut pair.leader, &mut pair.helper] {
        ledger.apply(Command::Adopt(Box::new(checkpoint.clone()))).unwrap();
    }
    pair.commit_block(BlockBody { rules, advances_epoch: true, ..pair.create_body() });
}

fn sign_later_checkpoint<T: BorshSerialize + BorshDeserialize, D: BorshSerialize + BorshDeserialize>(
    pair: &LedgerPair,
    epoch_count: u64,
) -> Checkpoint {
    let mut fields: CheckpointFields<T, D> = decode(&encode(pair.get_chain().get_checkpoint())).unwrap();
    fields.counters.0 += epoch_count - 1;
    fields.segments.clear();
    fields.running_hashes[1].clear();
    let summary = (fields.rules, fields.counters, &fields.running_hashes, &fields.extension, &fields.later_extensions);
    let head = fields.head.as_mut().unwrap();
    (head.header.height, head.header.state_hash) =
        (head.header.height + 1, hash_value(Domain::VersionedLedgerState, &summary));
    [head.leader_signature, head.helper_signature] =
        PARTIES.map(|party| pair.keys.get_identity_key(party).sign(pair.keys.deployment.get_id(), &head.header));
    decode(&encode(&fields)).unwrap()
}

/// Runs both primaries for 1,000 s of the helper's clock. Returns the epoch, and the number of refused proposals.
fn run_with_leader_clock(rate: f64) -> (u64, u32) {
    let (mut pair, mut guard) = (LedgerPair::with_initial_version(2), ProposalGuard::default());
    let (mut proposer, mut refusal_count) = (Proposer::<()>::new(pair.policy.clone(), Duration::ZERO), 0);
    for now in (0..200_000).map(|step| Duration::from_millis(5 * step)) {
        if pair.leader.get_pending().is_none()
            && let Some(NextBlock { body, .. }) = proposer.poll_block(now.mul_f64(rate), pair.get_chain(), None, false)
        {
            pair.leader.apply(Command::Propose(body)).unwrap();
        }
        match pair.leader.get_pending().map(|pending| guard.check_proposal(now, &pending.0)) {
            Some(Ok(())) => _ = pair.cosign_pending_block(),
            Some(Err(_)) => refusal_count += 1,
            None => {}
        }
    }
    (pair.get_chain().get_epoch(), refusal_count)
}

#[test]
fn the_helper_delays_no_epoch_of_a_leader_whose_clock_is_nearly_right() {
    assert_eq!([0.999, 1.0, 1.0009].map(run_with_leader_clock), [(99, 0), (99, 0), (100, 0)]);
}

#[test]
fn a_fast_clock_at_the_leader_gains_at_most_one_epoch() {
    for rate in [2.0, 1e6] {
        let (epoch, refusal_count) = run_with_leader_clock(rate);
        assert!((99..=101).contains(&epoch) && refusal_count > 0, "rate {rate}: epoch {epoch}");
    }
}

#[test]
fn a_block_that_ends_no_epoch_and_a_repeated_proposal_are_never_delayed() {
    let (mut pair, mut guard) = (LedgerPair::with_initial_version(2), ProposalGuard::default());
    for advances_epoch in [true, false] {
        pair.leader.apply(Command::Propose(BlockBody { advances_epoch, ..pair.create_body() })).unwrap();
        (0..2).for_each(|_| guard.check_proposal(EPOCH_DURATION, &pair.leader.get_pending().unwrap().0).unwrap());
        pair.cosign_pending_block();
    }
}

#[test]
fn a_new_primary_of_the_helper_accepts_no_early_epoch() {
    let mut pair = LedgerPair::with_initial_version(2);
    let results = [0, 1].map(|now_seconds| {
        // Each term of a primary starts with this guard.
        let mut guard = ProposalGuard::default();
        pair.leader.apply(Command::Propose(BlockBody { advances_epoch: true, ..pair.create_body() })).unwrap();
        let result = guard.check_proposal(Duration::from_secs(now_seconds), &pair.leader.get_pending().unwrap().0);
        pair.cosign_pending_block();
        result
    });
    assert!(results.iter().any(Result::is_err), "two epochs end within a second");
}

mod known_issues {
    use super::*;

    /// The helper exempts the pending block when it adopts the leader's checkpoint.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "an epoch ends at the start of the term")]
    fn a_restored_helper_accepts_no_early_epoch() {
        let (mut pair, mut guard) = (LedgerPair::with_initial_version(2), ProposalGuard::default());
        pair.leader.apply(Command::Propose(BlockBody { advances_epoch: true, ..pair.create_body() })).unwrap();
        let proposal = &pair.leader.get_pending().unwrap().0;
        guard.exempt_proposal(Duration::ZERO, proposal);
        assert!(guard.check_proposal(Duration::ZERO, proposal).is_err(), "an epoch ends at the start of the term");
    }
}
