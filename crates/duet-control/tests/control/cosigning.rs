//! What a primary concludes from the other primary's status.

use std::time::Duration;

use duet_control::{Cosigner, KeySchedule, PeerStatus, Scheduler, TIMING};
use duet_protocol::{Day, OperatorSecret, Party, Round, SealingKeyId, Secret};

use crate::fixture::{LedgerPair, create_digest};

const START: Duration = Duration::ZERO;

/// Returns the leader's state at the start of a term, and the status of a healthy helper.
fn create_leader(pair: &LedgerPair) -> (Cosigner, PeerStatus) {
    let key = OperatorSecret::from_root(Secret([2; 32]))
        .sign_sealing_key(pair.get_chain().get_deployment(), Default::default())
        .unwrap();
    let scheduler =
        Scheduler::new(duet_protocol::Party::Leader, pair.policy.clone(), crate::scheduler::MULTISET_KEY, START);
    let status = Cosigner::new(Party::Helper, &pair.policy).create_status(START, &scheduler, &pair.helper, key);
    (Cosigner::new(Party::Leader, &pair.policy), PeerStatus { is_synchronized: true, worker_count: 2, ..status })
}

#[test]
fn uploads_need_a_recent_status_and_a_ledger_that_advances() {
    let pair = LedgerPair::with_initial_version(4);
    let (mut leader, status) = create_leader(&pair);
    let get_refusal = |leader: &Cosigner, now| {
        leader.get_conditions(now, &pair.leader, &status.sealing_key, Default::default()).unavailability
    };
    assert_eq!(get_refusal(&leader, START), None);
    let now = TIMING.first_contact_delay;
    assert_eq!(get_refusal(&leader, now), Some("the other operator is unreachable"));
    leader.handle_peer_status(now, status.clone());
    assert_eq!(get_refusal(&leader, now), Some("the ledgers are not yet synchronized"));
    leader.handle_cosigned_block();
    leader.set_block_pending(now, true);
    assert_eq!(get_refusal(&leader, now), None);

    let now = now + TIMING.peer_outage_delay;
    assert_eq!(get_refusal(&leader, now), Some("the other operator is unreachable"));
    leader.handle_peer_status(now, status.clone());
    leader.set_block_pending(now, true);
    assert_eq!(get_refusal(&leader, now), Some("the helper does not co-sign blocks"));
    leader.set_block_pending(now, false);
    assert_eq!(get_refusal(&leader, now), None);
}

#[test]
fn an_outage_does_not_end_the_other_operators_pause() {
    let pair = LedgerPair::with_initial_version(4);
    let (mut leader, status) = create_leader(&pair);
    leader.handle_peer_status(START, PeerStatus { is_paused: true, ..status.clone() });
    let conditions =
        leader.get_conditions(Duration::from_hours(1), &pair.leader, &status.sealing_key, Default::default());
    assert_eq!(conditions.unavailability, Some("rounds are paused by the helper"));
}

#[test]
fn the_helper_reports_the_leaders_stall_and_round_size() {
    let (pair, now) = (LedgerPair::with_initial_version(4), TIMING.peer_outage_delay);
    let (mut leader, status) = create_leader(&pair);
    leader.set_block_pending(START, true);
    let scheduler = Scheduler::new(Party::Leader, pair.policy.clone(), crate::scheduler::MULTISET_KEY, START);
    let status = leader.create_status(now, &scheduler, &pair.leader, status.sealing_key);
    let mut helper = Cosigner::new(Party::Helper, &duet_ledger::Policy::new(3));
    helper.handle_cosigned_block();
    helper.handle_peer_status(now, PeerStatus { worker_count: 2, ..status });
    assert_eq!(helper.find_outage(now), Some("the helper does not co-sign blocks"));
    assert_eq!(helper.get_round_size(pair.get_chain()), 4);
}

#[test]
fn a_version_is_published_only_while_both_attest_to_it_and_it_is_next() {
    let mut pair = LedgerPair::with_initial_version(4);
    pair.fill_round();
    let (publication, (mut leader, status)) = (pair.create_publication().unwrap(), create_leader(&pair));
    leader.set_stored_version(Some(publication.clone()));
    let mut other = publication.attestation.clone();
    other.value.0 = create_digest(7);
    for (attestation, expected, expected_interval) in [
        (None, None, TIMING.attestation_interval),
        (Some(other), None, TIMING.exchange_interval),
        (Some(publication.attestation.clone()), Some(publication), TIMING.exchange_interval),
    ] {
        leader.handle_peer_status(START, PeerStatus { attestation, ..status.clone() });
        assert_eq!(leader.find_publication(START, pair.get_chain()), expected);
        assert_eq!(leader.get_exchange_interval(START), expected_interval);
    }
    assert_eq!(leader.find_publication(TIMING.peer_outage_delay, pair.get_chain()), None);
    pair.publish_version();
    assert_eq!(leader.find_publication(START, pair.get_chain()), None);
}

#[test]
fn the_other_operators_key_shows_which_keys_it_still_accepts() {
    let (mut leader, mut status) = create_leader(&LedgerPair::with_initial_version(4));
    assert_eq!(leader.find_peer_valid_expiry(START), None);
    let window = KeySchedule::default().advance_window(Day(100), Day(0), None);
    status.sealing_key.value.id = SealingKeyId::new(window.advertised, [0; 10]);
    leader.handle_peer_status(START, status);
    assert_eq!(leader.find_peer_valid_expiry(START), Some(window.first_accepted));
    assert_eq!(leader.find_peer_valid_expiry(TIMING.peer_outage_delay), None);
}

#[test]
fn the_helper_takes_no_seal_for_committed_until_it_has_cosigned_a_block() {
    let pair = LedgerPair::with_initial_version(4);
    let (mut helper, (_, status)) = (Cosigner::new(Party::Helper, &pair.policy), create_leader(&pair));
    helper.handle_peer_status(START, PeerStatus { open_round: Round(1), ..status.clone() });
    let get_round = |helper: &Cosigner| {
        helper.get_conditions(START, &pair.helper, &status.sealing_key, Default::default()).first_voidable_round
    };
    assert_eq!(get_round(&helper), Some(Round(0)));
    helper.handle_cosigned_block();
    assert_eq!(get_round(&helper), Some(Round(1)));
}
