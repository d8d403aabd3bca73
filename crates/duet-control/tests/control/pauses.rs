//! How the helper's primary reminds a restored leader of its pause.

use std::time::Duration;

use duet_control::{Cosigner, PeerStatus, Scheduler};
use duet_ledger::{Change, Command, Ledger, TermId};
use duet_protocol::{OperatorSecret, Party, Secret};

use crate::fixture::LedgerPair;
use crate::scheduler::MULTISET_KEY;

struct Primaries {
    pair: LedgerPair,
    leader: Cosigner,
    helper: Cosigner,
    term_id: TermId,
}

impl Primaries {
    fn new() -> Self {
        let pair = LedgerPair::with_initial_version(4);
        let [leader, helper] = [Party::Leader, Party::Helper].map(|party| Cosigner::new(party, &pair.policy));
        Self { pair, leader, helper, term_id: TermId(1) }
    }

    fn start_leader_term(&mut self, ledger: Ledger) {
        self.pair.leader = ledger;
        self.leader = Cosigner::new(Party::Leader, &self.pair.policy);
        self.term_id.0 += 1;
    }

    fn set_paused(&mut self, is_paused: bool) {
        let ledger = &mut self.pair.leader;
        ledger.apply(Command::ChangeSetting(Change::SetPaused(is_paused), self.term_id)).unwrap();
        if let Some(id) = self.leader.handle_pause_command() {
            let mut settings = ledger.get_settings().clone();
            settings.supersede_pause(id);
            ledger.apply(Command::MergeSettings(Box::new(settings))).unwrap();
        }
    }

    fn create_status(&self, party: Party, cosigner: &Cosigner, ledger: &Ledger) -> PeerStatus {
        let secret = OperatorSecret::from_root(Secret([2; 32]));
        let key = secret.sign_sealing_key(ledger.get_chain().get_deployment(), Default::default()).unwrap();
        let scheduler = Scheduler::new(party, self.pair.policy.clone(), MULTISET_KEY, Duration::ZERO);
        cosigner.create_status(Duration::ZERO, &scheduler, ledger, key)
    }

    /// Runs two exchanges, because the leader sends the first status of its term before it has received any.
    fn exchange_statuses(&mut self) {
        for _ in 0..2 {
            let request = self.create_status(Party::Leader, &self.leader, &self.pair.leader);
            self.helper.handle_peer_status(Duration::ZERO, request);
            let reply = self.create_status(Party::Helper, &self.helper, &self.pair.helper);
            self.leader.handle_peer_status(Duration::ZERO, reply);
        }
    }

    fn is_leader_paused(&self) -> bool {
        self.leader.has_own_pause(self.pair.leader.get_settings())
    }
}

#[test]
fn a_backup_from_an_earlier_pause_does_not_replace_the_reminder() {
    let mut primaries = Primaries::new();
    let [backup, resumed, _] = [true, false, true].map(|is_paused| {
        primaries.set_paused(is_paused);
        primaries.exchange_statuses();
        primaries.pair.leader.clone()
    });
    primaries.start_leader_term(backup);
    primaries.exchange_statuses();
    primaries.pair.leader.apply(Command::MergeSettings(Box::new(resumed.get_settings().clone()))).unwrap();
    primaries.exchange_statuses();
    assert!(primaries.is_leader_paused());
}

#[test]
fn a_pause_before_the_first_exchange_of_a_term_replaces_the_reminder() {
    let mut primaries = Primaries::new();
    primaries.set_paused(true);
    primaries.exchange_statuses();
    primaries.set_paused(false);
    let backup = primaries.pair.leader.clone();
    primaries.start_leader_term(backup.clone());
    primaries.set_paused(true);
    primaries.exchange_statuses();
    primaries.start_leader_term(backup);
    primaries.exchange_statuses();
    assert!(primaries.is_leader_paused());
}

#[test]
fn a_resume_supersedes_the_reported_pause_and_no_other_change() {
    let mut primaries = Primaries::new();
    let backup = primaries.pair.leader.clone();
    let drain = Change::SetDraining { address: "worker:7400".into(), is_draining: true };
    primaries.pair.leader.apply(Command::ChangeSetting(drain, primaries.term_id)).unwrap();
    let worker_copy = primaries.pair.leader.get_settings().clone();
    primaries.set_paused(true);
    primaries.exchange_statuses();
    primaries.start_leader_term(backup);
    primaries.exchange_statuses();
    primaries.set_paused(false);
    let resumed = primaries.pair.leader.clone();
    primaries.start_leader_term(resumed.clone());
    primaries.exchange_statuses();
    assert!(!primaries.is_leader_paused(), "the reminder undoes the resume");

    primaries.pair.leader.apply(Command::MergeSettings(Box::new(worker_copy))).unwrap();
    assert_eq!(primaries.pair.leader.get_settings().draining_addresses.len(), 1);
    primaries.set_paused(true);
    primaries.exchange_statuses();
    primaries.start_leader_term(resumed);
    primaries.exchange_statuses();
    assert!(primaries.is_leader_paused(), "the resume supersedes a later pause");
}

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the reminder undoes the resume")]
    fn a_resume_in_a_term_without_any_exchange_supersedes_a_lost_pause() {
        let mut primaries = Primaries::new();
        let backup = primaries.pair.leader.clone();
        primaries.set_paused(true);
        primaries.exchange_statuses();
        primaries.start_leader_term(backup);
        primaries.set_paused(false);
        primaries.start_leader_term(primaries.pair.leader.clone());
        primaries.exchange_statuses();
        assert!(!primaries.is_leader_paused(), "the reminder undoes the resume");
    }
}
