//! Virtual time, the only source of randomness, and a network that loses, delays and duplicates messages.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use duet_control::{Admission, Event, Registration, Session, WorkerCommand, WorkerDirectory, WorkerLoad};
use duet_ledger::{Checkpoint, CosignReply, Proposal, Publication, SegmentId, Submission, SubmissionResult};
use duet_protocol::{Party, Version};
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::phone::{Answer, Attempt};

/// The longest time for which a message is in flight.
pub const MAX_DELAY_MS: u64 = 4000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerIndex(pub Party, pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    /// An operator's primary in one term.
    Primary(Party, u32),
    Worker(WorkerIndex),
    Phone(usize),
}

#[derive(Clone, Debug)]
pub enum Message {
    /// A node's own timer.
    Tick,
    /// A quorum has stored the oldest uncommitted entry of the primary's log.
    Replicated,
    Register(Registration),
    Admit(Session, Admission),
    Report(Session, WorkerLoad, Vec<Event>),
    Commands(Session, Option<Vec<WorkerCommand>>),
    Submit(Submission),
    /// `None` if the submission was never proposed.
    Submitted(SegmentId, Option<Box<SubmissionResult>>),
    Cosign(Box<Proposal>),
    Cosigned(CosignReply),
    GetCheckpoint,
    Checkpoint(Box<Checkpoint>),
    PeerState(PeerState),
    Upload(Attempt),
    Answer(Attempt, Answer),
}

/// What each primary regularly tells the other.
#[derive(Clone, Debug)]
pub struct PeerState {
    pub directory: Arc<WorkerDirectory>,
    pub loaded_version: Option<Version>,
    pub publication: Option<Publication>,
}

pub struct Envelope {
    pub source: Node,
    pub destination: Node,
    pub message: Message,
}

/// The probabilities that apply while faults are injected.
#[derive(Default)]
pub struct FaultRates {
    pub loss: f64,
    pub delay: f64,
    pub duplication: f64,
    /// That a node crashes directly after a step.
    pub crash: f64,
}

pub struct Network {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub rates: FaultRates,
    /// Until this time, nothing that the operator sends reaches the other.
    pub outage_end_times: [Duration; 2],
    queue: BTreeMap<(Duration, u64), Envelope>,
    sequence_number: u64,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        Self {
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            rates: FaultRates::default(),
            outage_end_times: [Duration::ZERO; 2],
            queue: BTreeMap::new(),
            sequence_number: 0,
        }
    }

    /// Advances the time to the next delivery.
    pub fn receive_next(&mut self) -> Envelope {
        let ((time, _), envelope) = self.queue.pop_first().expect("timers never stop");
        self.now = time;
        envelope
    }

    pub fn send(&mut self, source: Node, destination: Node, message: Message) {
        // Sessions and submissions are calls over TCP, which never delivers one twice. Workers repeat submissions.
        let is_delivered_once = matches!(
            message,
            Message::Register(_)
                | Message::Admit(..)
                | Message::Report(..)
                | Message::Commands(..)
                | Message::Submit(_)
        );
        if !is_delivered_once && self.draw_event(self.rates.duplication) {
            let time = self.draw_time(1..MAX_DELAY_MS);
            self.schedule(time, Envelope { source, destination, message: message.clone() });
        }
        if self.can_transmit(source, destination) {
            let max_delay_ms = if self.draw_event(self.rates.delay) { MAX_DELAY_MS } else { 30 };
            let time = self.draw_time(1..max_delay_ms);
            self.schedule(time, Envelope { source, destination, message });
        }
    }

    pub fn set_timer(&mut self, node: Node, delay_ms: Range<u64>, message: Message) {
        let time = self.draw_time(delay_ms);
        self.schedule(time, Envelope { source: node, destination: node, message });
    }

    /// Draws whether one message from `source` reaches `destination`.
    pub fn can_transmit(&mut self, source: Node, destination: Node) -> bool {
        let is_cut = match (source.get_party(), destination.get_party()) {
            (Some(sender), Some(receiver)) => sender != receiver && self.now < self.outage_end_times[sender as usize],
            _ => false,
        };
        !is_cut && !self.draw_event(self.rates.loss)
    }

    pub fn draw_event(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    /// Returns a time that is `delay_ms` in the future.
    pub fn draw_time(&mut self, delay_ms: Range<u64>) -> Duration {
        self.now + Duration::from_millis(self.rng.random_range(delay_ms))
    }

    pub fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(&mut self.rng).expect("there is an option").clone()
    }

    fn schedule(&mut self, time: Duration, envelope: Envelope) {
        self.sequence_number += 1;
        self.queue.insert((time, self.sequence_number), envelope);
    }
}

impl Node {
    fn get_party(self) -> Option<Party> {
        match self {
            Self::Primary(party, _) | Self::Worker(WorkerIndex(party, _)) => Some(party),
            Self::Phone(_) => None,
        }
    }
}

pub fn get_other_party(party: Party) -> Party {
    if party == Party::Leader { Party::Helper } else { Party::Leader }
}
