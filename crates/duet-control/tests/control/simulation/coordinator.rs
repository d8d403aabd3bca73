//! Drives a ledger, a scheduler and a proposer as a primary does. Raft is modeled as a log whose entries commit in order,
//! after a delay; at a failover any suffix of the uncommitted entries is lost.

use std::collections::VecDeque;
use std::time::Duration;

use duet_control::{Conditions, Scheduler};
use duet_ledger::{Change, Command, CosignReply, Ledger, LedgerError, NextBlock, Policy, Proposer, SegmentId};
use duet_protocol::{Party, Signature};
use rand::RngExt;

use super::network::{Message, Network, Node, PeerState, get_other_party};
use super::world::World;
use crate::fixture::Keys;

/// The longest time for which a deposed primary keeps running.
pub const MAX_DEPOSED_MS: u64 = 3000;
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The worker that awaits the result of a submission.
type Responder = (Node, SegmentId);

pub struct Primary {
    pub node: Node,
    /// The end of the election.
    pub start_time: Duration,
    pub ledger: Ledger,
    pub scheduler: Scheduler,
    party: Party,
    term: u32,
    proposer: Proposer<Responder>,
    uncommitted: VecDeque<Command>,
    responders: Vec<Responder>,
    peer: Option<(Duration, PeerState)>,
    next_cosign_time: Duration,
    next_exchange_time: Duration,
}

impl World {
    pub fn run_primary(&mut self, party: Party, node: Node, source: Node, message: Message) {
        let peer = self.choose_primary(get_other_party(party));
        let (now, is_tick) = (self.network.now, matches!(message, Message::Tick));
        let operator = &mut self.operators[party as usize];
        let is_current = operator.primary.node == node;
        let primary = match &mut operator.deposed_primary {
            _ if is_current && now >= operator.primary.start_time => &mut operator.primary,
            Some((deposed, end_time)) if deposed.node == node && now < *end_time => deposed,
            _ => return,
        };
        match message {
            Message::Tick => primary.handle_tick(&mut self.network, &self.keys, peer, now >= self.faults.end_time),
            Message::Replicated if is_current => self.commit_entry(party),
            Message::Replicated => {}
            message => primary.handle_message(&mut self.network, source, message),
        }
        if is_current && !is_tick && self.network.draw_event(self.network.rates.crash) {
            self.fail_over(party, None);
        }
    }

    /// Elects a new primary, which starts from `backup` if the operator has lost its quorum.
    pub fn fail_over(&mut self, party: Party, backup: Option<Ledger>) {
        self.record_occurrence("failover");
        let entry_count = self.get_operator(party).primary.uncommitted.len();
        let surviving_count = self.network.rng.random_range(0..=entry_count);
        (surviving_count..entry_count).for_each(|_| self.record_occurrence("lost log entry"));
        let operator = &mut self.operators[party as usize];
        let mut ledger = self.keys.restore_ledger(party, &self.policy, &operator.primary.ledger);
        for command in operator.primary.uncommitted.iter().take(surviving_count) {
            _ = ledger.apply(command.clone());
            self.checker.observe_ledger(self.network.now, &ledger, &self.contents);
        }
        let (term, start_time) = (operator.primary.term + 1, self.network.draw_time(0..1500));
        let ledger = backup.unwrap_or(ledger);
        let primary = Primary::new(&mut self.network, party, term, ledger, &self.policy, start_time);
        let deposed = std::mem::replace(&mut operator.primary, primary);
        operator.deposed_primary =
            self.network.draw_event(0.5).then(|| (deposed, self.network.draw_time(0..MAX_DEPOSED_MS)));
    }

    fn commit_entry(&mut self, party: Party) {
        let peer = self.choose_primary(get_other_party(party));
        let operator = &mut self.operators[party as usize];
        let primary = &mut operator.primary;
        let command = primary.uncommitted.pop_front().expect("each timer has an entry");
        let (snapshot, result) = (primary.ledger.take_snapshot(), primary.ledger.apply(command.clone()));
        assert!(result.is_ok() || snapshot == primary.ledger.take_snapshot(), "{result:?} changed the ledger");
        assert!(!matches!(result, Err(LedgerError::Diverged { .. })), "a validated command failed: {result:?}");
        self.checker.observe_ledger(self.network.now, &primary.ledger, &self.contents);
        if self.network.draw_event(0.3) {
            operator.backups.push(primary.ledger.clone());
        }
        match (command, result) {
            (Command::Propose(_), result) => result.expect("no block was pending"),
            (Command::Append(proposal), _) => {
                if let Some(reply) = primary.ledger.get_cosign_reply(&proposal.header.value) {
                    self.network.send(primary.node, peer, Message::Cosigned(reply));
                }
            }
            (Command::Adopt(_), Ok(())) => {
                primary.responders.clear();
                self.record_occurrence(if party == Party::Leader { "leader adoption" } else { "helper adoption" });
            }
            _ => {}
        }
    }
}

impl Primary {
    pub fn new(
        network: &mut Network,
        party: Party,
        term: u32,
        ledger: Ledger,
        policy: &Policy,
        start_time: Duration,
    ) -> Self {
        let node = Node::Primary(party, term);
        let delay_ms = (start_time - network.now).as_millis() as u64;
        network.set_timer(node, delay_ms..delay_ms + 1, Message::Tick);
        Self {
            node,
            start_time,
            ledger,
            scheduler: Scheduler::new(policy.clone(), start_time),
            party,
            term,
            proposer: Proposer::new(policy.clone(), start_time),
            uncommitted: VecDeque::new(),
            responders: Vec::new(),
            peer: None,
            next_cosign_time: start_time,
            next_exchange_time: start_time,
        }
    }

    pub fn write_entry(&mut self, network: &mut Network, command: Command) {
        if network.now >= self.start_time && self.ledger.validate(&command).is_ok() {
            self.uncommitted.push_back(command);
            network.set_timer(self.node, 1..100, Message::Replicated);
        }
    }

    fn handle_message(&mut self, network: &mut Network, source: Node, message: Message) {
        let (now, chain) = (network.now, self.ledger.get_chain());
        let reply = match message {
            Message::Register(registration) => Message::Admit(
                registration.session,
                self.scheduler.handle_registration(now, chain, registration).unwrap(),
            ),
            Message::Report(session, load, events) => {
                let result = self.scheduler.handle_report(now, session, load, events);
                Message::Commands(session, result.and_then(|()| self.scheduler.poll_commands(now, session)).ok())
            }
            Message::Submit(submission) => {
                let responder = (source, submission.receipt.value.segment);
                return self.proposer.handle_submission(now, submission, responder).expect("the queue has room");
            }
            Message::Cosign(proposal) => match self.ledger.get_cosign_reply(&proposal.header.value) {
                Some(reply) => Message::Cosigned(reply),
                None => return self.write_entry(network, Command::Append(proposal)),
            },
            Message::Cosigned(CosignReply::Signed(signature)) => {
                self.send_results(network, signature);
                let Some(pending) = self.ledger.get_pending() else { return };
                return self.write_entry(network, Command::Commit(Box::new(pending.0.attach_signature(signature))));
            }
            Message::Cosigned(CosignReply::LeaderIsBehind) => Message::GetCheckpoint,
            Message::Cosigned(CosignReply::HelperIsBehind) | Message::GetCheckpoint => {
                Message::Checkpoint(Box::new(chain.export_checkpoint()))
            }
            Message::Checkpoint(checkpoint) => return self.write_entry(network, Command::Adopt(checkpoint)),
            Message::PeerState(state) => return self.peer = Some((now, state)),
            message => unreachable!("{message:?} is not for a primary"),
        };
        network.send(self.node, source, reply);
    }

    /// Answers the submissions of the pending block as soon as the helper has signed it, before the third commit.
    fn send_results(&mut self, network: &mut Network, signature: Signature) {
        let Some((proposal, block)) = self.ledger.get_pending().map(|pending| &**pending) else { return };
        let (header, deployment) = (proposal.attach_signature(signature), self.ledger.get_chain().get_deployment());
        if !self.responders.is_empty() && header.verify(deployment).is_ok() {
            for ((worker, segment), result) in self.responders.drain(..).zip(block.list_results(&header)) {
                network.send(self.node, worker, Message::Submitted(segment, Some(Box::new(result))));
            }
        }
    }

    fn handle_tick(&mut self, network: &mut Network, keys: &Keys, peer: Node, have_faults_ended: bool) {
        let now = network.now;
        network.set_timer(self.node, 20..180, Message::Tick);
        self.scheduler.step(now, self.ledger.get_chain(), &self.get_conditions(now));
        if now >= self.next_exchange_time {
            self.next_exchange_time = now + RETRY_INTERVAL;
            let chain = self.ledger.get_chain();
            let manifest = self.scheduler.find_stored_manifest(chain).filter(|_| self.party == Party::Helper);
            let state = PeerState {
                directory: self.scheduler.get_directory().clone(),
                loaded_version: self.scheduler.get_loaded_version(),
                publication: manifest.and_then(|manifest| keys.sign_publication(chain, manifest)),
            };
            network.send(self.node, peer, Message::PeerState(state));
        }
        if have_faults_ended {
            self.reset_settings(network);
        }
        while let Some((worker, segment)) = self.proposer.poll_expired(now) {
            network.send(self.node, worker, Message::Submitted(segment, None));
        }
        if self.party == Party::Leader && self.uncommitted.is_empty() {
            self.advance_block(network, peer);
        }
    }

    fn advance_block(&mut self, network: &mut Network, peer: Node) {
        let (now, chain) = (network.now, self.ledger.get_chain());
        if let Some(pending) = self.ledger.get_pending() {
            if now >= self.next_cosign_time {
                self.next_cosign_time = now + RETRY_INTERVAL;
                network.send(self.node, peer, Message::Cosign(Box::new(pending.0.clone())));
            }
            return;
        }
        let manifest = self.scheduler.find_stored_manifest(chain);
        let publication = self.peer.as_mut().and_then(|(_, state)| state.publication.take());
        let publication = publication.filter(|publication| Some(&publication.manifest) == manifest.as_ref());
        let is_paused = self.ledger.get_settings().is_paused;
        if let Some(NextBlock { body, responders }) = self.proposer.poll_block(now, chain, publication, is_paused) {
            (self.responders, self.next_cosign_time) = (responders, now);
            self.write_entry(network, Command::Propose(body));
        }
    }

    fn get_conditions(&self, now: Duration) -> Conditions {
        let (settings, peer) = (self.ledger.get_settings(), self.peer.as_ref());
        let is_available = !settings.is_paused && peer.is_some_and(|(time, _)| now < *time + PEER_TIMEOUT);
        Conditions {
            unavailability: (!is_available).then_some("rounds are paused or the other operator is unreachable"),
            sealing_keys: None,
            peer_directory: peer.map(|(_, state)| state.directory.clone()),
            peer_loaded_version: peer.and_then(|(_, state)| state.loaded_version),
            draining_addresses: settings.draining_addresses.clone(),
        }
    }

    /// Plays the administrator, who undoes every pause and drain.
    fn reset_settings(&mut self, network: &mut Network) {
        let settings = self.ledger.get_settings();
        let address = settings.draining_addresses.first().cloned();
        let change = address.map(|address| Change::SetDraining { address, is_draining: false });
        if let Some(change) = change.or(settings.is_paused.then_some(Change::SetPaused(false))) {
            self.write_entry(network, Command::Configure(change));
        }
    }
}
