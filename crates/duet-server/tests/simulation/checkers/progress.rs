//! While enough healthy, connected nodes remain, every sealed round is published and every phone is answered in time.

use std::collections::BTreeMap;
use std::time::Duration;

use duet_protocol::Round;

use crate::system::get_time;

/// The limits count from the start of the wait, or from the last start or end of a fault if that is later.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(10);
const PHONE_TIMEOUT: Duration = Duration::from_secs(15);
/// If passes are longer than [`MAX_SHORT_PASS_DURATION`], each limit grows by the time of this many: one in progress, an
/// addition, a subtraction, a widened pass, and a replicated one with its tie-break.
const MAX_PASS_COUNT: u32 = 6;
const MAX_SHORT_PASS_DURATION: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// For the publication of a sealed round.
    Publication(Round),
    /// Of one phone, for the answer to one kind of request.
    Phone(usize, &'static str),
}

#[derive(Default)]
pub struct ProgressChecker {
    start_times: BTreeMap<Wait, Duration>,
    /// The last time at which a fault started or ended, or too few nodes were healthy.
    pub disturbance_time: Duration,
    pub longest_waits: BTreeMap<String, u64>,
}

impl ProgressChecker {
    pub fn start_wait(&mut self, wait: Wait) {
        self.start_times.insert(wait, get_time());
    }

    pub fn end_wait(&mut self, wait: Wait) {
        let start_time = self.start_times.remove(&wait).expect("the wait has started");
        let kind = if let Wait::Phone(_, kind) = wait { kind } else { "publication" };
        let wait_ms = (get_time() - start_time.max(self.disturbance_time)).as_millis() as u64;
        let longest = self.longest_waits.entry(kind.to_owned()).or_default();
        *longest = wait_ms.max(*longest);
    }

    pub fn check_deadlines(&self, pass_duration: Duration) {
        for (wait, start_time) in &self.start_times {
            let timeout = if let Wait::Publication(_) = wait { PUBLICATION_TIMEOUT } else { PHONE_TIMEOUT };
            let pass_count = if pass_duration > MAX_SHORT_PASS_DURATION { MAX_PASS_COUNT } else { 0 };
            let timeout = timeout + pass_count * pass_duration;
            let is_on_time = get_time() < self.disturbance_time.max(*start_time) + timeout;
            assert!(is_on_time, "progress: {wait:?} has waited for {timeout:?} with enough healthy nodes");
        }
    }
}
