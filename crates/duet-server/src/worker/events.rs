//! The events that await this worker's next report.

use std::time::Duration;

use duet_control::Event;
use duet_protocol::Round;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The longest time between two reports, unless the batch interval is longer. Both must be well below the policy's
/// `worker_timeout`.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// Gathers a worker's events, and decides when its next report is due.
#[derive(Default)]
pub struct EventQueue {
    events: Mutex<Vec<Event>>,
    routine_signal: Notify,
    urgent_signal: Notify,
}

impl EventQueue {
    /// Queues `event`. It is urgent if a publication may be waiting for it.
    pub fn push(&self, event: Event, is_urgent: bool) {
        self.events.lock().push(event);
        if is_urgent { &self.urgent_signal } else { &self.routine_signal }.notify_one();
    }

    /// Makes the next report due now.
    pub fn flush(&self) {
        self.urgent_signal.notify_one();
    }

    /// Removes and returns the queued events.
    pub fn take(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock())
    }

    /// Drops the events of the accumulator of `round`.
    pub(super) fn discard_round(&self, round: Round) {
        self.events.lock().retain(
            |event| !matches!(event, Event::Evaluated(other, _) | Event::EvaluationFailed(other, _) if *other == round),
        );
    }

    /// Resolves at an urgent event, `batch_interval` after a routine one, or when a heartbeat is due.
    pub async fn wait_until_due(&self, batch_interval: Duration) {
        let wait_for_routine = async {
            self.routine_signal.notified().await;
            tokio::time::sleep(batch_interval).await;
        };
        tokio::select! {
            () = self.urgent_signal.notified() => {}
            _ = tokio::time::timeout(REPORT_INTERVAL.max(batch_interval), wait_for_routine) => {}
        }
    }
}
