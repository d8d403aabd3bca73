//! A model of a phone: it fetches, uploads, and retries the same upload until the answer is final.

use std::time::Duration;

use duet_ledger::CheckedUpload;
use duet_protocol::{Ack, DeviceId, Party, Version};
use rand::RngExt;

use super::network::{Message, Network, Node};
use super::world::World;
use crate::fixture::create_upload;

/// A round below its minimum size never seals, so a phone whose device is in it eventually drops its next upload.
const MAX_BUSY_COUNT: u32 = 3;

#[derive(Clone, Debug)]
pub struct Attempt {
    pub phone: usize,
    pub upload: CheckedUpload,
    pub start_time: Duration,
}

#[derive(Clone, Debug)]
pub enum Answer {
    Acked(Box<Ack>),
    Refused,
    DeviceBusy,
    Rejected,
    ListsDeleted,
}

pub struct Phone {
    device: DeviceId,
    remaining_session_count: u32,
    highest_version: Version,
    outbox: Option<CheckedUpload>,
    busy_count: u32,
    /// The phone neither sends nor receives before this time.
    online_time: Duration,
    next_attempt_time: Duration,
}

impl Phone {
    pub fn new(network: &mut Network, index: usize) -> Self {
        network.set_timer(Node::Phone(index), 0..2000, Message::Tick);
        Self {
            // Phone 6 shares the device of phone 0.
            device: DeviceId([index as u8 % 6; 16]),
            remaining_session_count: network.rng.random_range(2..=5),
            highest_version: Version(0),
            outbox: None,
            busy_count: 0,
            online_time: Duration::ZERO,
            next_attempt_time: Duration::ZERO,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.remaining_session_count == 0 && self.outbox.is_none()
    }
}

impl World {
    pub fn run_phone(&mut self, index: usize, message: Message) {
        match message {
            Message::Tick if self.phones[index].is_finished() => {}
            Message::Tick => {
                self.network.set_timer(Node::Phone(index), 100..900, Message::Tick);
                if self.network.now >= self.phones[index].next_attempt_time.max(self.phones[index].online_time) {
                    self.advance_session(index);
                }
            }
            Message::Answer(attempt, answer) => self.handle_answer(index, &attempt, &answer),
            message => unreachable!("{message:?} is not for a phone"),
        }
    }

    fn advance_session(&mut self, index: usize) {
        if let Some(upload) = self.phones[index].outbox.clone() {
            let worker = Node::Worker(self.choose_worker(Party::Leader));
            let attempt = Attempt { phone: index, upload, start_time: self.network.now };
            self.network.send(Node::Phone(index), worker, Message::Upload(attempt));
            self.phones[index].next_attempt_time = self.network.draw_time(500..3000);
        } else if let Some(version) = self.fetch_version(index) {
            self.record_occurrence("fetch");
            let phone = &mut self.phones[index];
            let mut upload =
                CheckedUpload { device: phone.device, ..create_upload(self.network.rng.random(), version.0) };
            if self.network.draw_event(0.05) {
                upload.helper_share[0] ^= 1;
            }
            (phone.highest_version, phone.outbox, phone.busy_count) = (version, Some(upload), 0);
            phone.remaining_session_count -= 1;
        }
        if self.network.now < self.faults.end_time && self.network.draw_event(0.08) {
            self.phones[index].online_time = self.network.draw_time(2000..20_000);
        }
    }

    /// Fetches the version that the scheduler recommends, or the phone's highest version if that is newer.
    fn fetch_version(&mut self, index: usize) -> Option<Version> {
        let leader = self.choose_worker(Party::Leader);
        let helper = self.choose_member(leader, Party::Helper)?;
        (self.can_reach(Node::Phone(index), leader) && self.can_call(leader, helper)).then_some(())?;
        let serving_version = self.get_worker(leader).memory.status.as_ref()?.serving_version?;
        let version = serving_version.max(self.phones[index].highest_version);
        for worker in [leader, helper] {
            let shards = self.get_worker(worker).memory.models.get(&version)?.clone();
            self.checker.observe_fetch(version, &shards);
        }
        Some(version)
    }

    fn handle_answer(&mut self, index: usize, attempt: &Attempt, answer: &Answer) {
        self.checker.observe_answer(attempt, answer);
        self.record_occurrence(match answer {
            Answer::Acked(ack) if ack.record.is_some() => "ack from a published list",
            Answer::Acked(_) => "ack",
            Answer::Refused | Answer::DeviceBusy => "refusal",
            Answer::Rejected => "rejection",
            Answer::ListsDeleted => "lists deleted",
        });
        let phone = &mut self.phones[index];
        if self.network.now < phone.online_time || phone.outbox.as_ref() != Some(&attempt.upload) {
            return;
        }
        phone.busy_count += u32::from(matches!(answer, Answer::DeviceBusy));
        if !matches!(answer, Answer::Refused | Answer::DeviceBusy) || phone.busy_count == MAX_BUSY_COUNT {
            phone.outbox = None;
        }
    }
}
