//! The events that await this worker's next report.

use std::time::Duration;

use duet_control::aggregation::AggregationEvent;
use duet_control::{Event, Fault, TIMING, WorkerId};
use duet_protocol::Round;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// This many events about blobs take about 400 KB.
const MAX_EVENTS_PER_REPORT: usize = 10_000;
/// This many builds with their parts of a Gram matrix take about 4 MB.
const MAX_BUILDS_PER_REPORT: usize = 256;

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

    /// Tells the primary's failure detector of `fault` in the worker `id` of this operator, which may be this one.
    pub(crate) fn report_fault(&self, id: WorkerId, fault: Fault) {
        self.push(Event::Fault(id, fault), false);
    }

    /// Makes the next report due now.
    pub fn flush(&self) {
        self.urgent_signal.notify_one();
    }

    /// Removes and returns the queued events.
    pub fn take(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock())
    }

    /// Removes and returns the oldest events that fit in a report. Any others make the next report due.
    pub(super) fn take_batch(&self) -> Vec<Event> {
        let mut events = self.events.lock();
        let is_build = |event: &Event| matches!(event, Event::Aggregation(AggregationEvent::Built(..)));
        let first_excess_build = (0..events.len()).filter(|&index| is_build(&events[index])).nth(MAX_BUILDS_PER_REPORT);
        let count = first_excess_build.unwrap_or(events.len()).min(MAX_EVENTS_PER_REPORT);
        if count < events.len() {
            self.flush();
        }
        events.drain(..count).collect()
    }

    /// Drops the events of the accumulator of `round`.
    pub(super) fn discard_round(&self, round: Round) {
        self.events.lock().retain(
            |event| !matches!(event, Event::Aggregation(event) if event.get_accumulator_round() == Some(round)),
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
            _ = tokio::time::timeout(TIMING.report_interval.max(batch_interval), wait_for_routine) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use duet_control::aggregation::Verification;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_report_of_builds_fits_in_a_control_message() {
        let queue = EventQueue::default();
        for index in 0..2_000 {
            let (version, gram_sums) = (duet_protocol::Version(1), Some(Default::default()));
            let build =
                duet_control::ShardBuild { version, index, base: None, blobs: Vec::new(), gram_sums, quality: None };
            queue.push(Event::Aggregation(AggregationEvent::Built(Box::new(build), Verification::Checksum)), false);
        }
        let size_bytes = duet_protocol::encode(&queue.take_batch()).len();
        assert!(size_bytes < duet_transport::MAX_CONTROL_MESSAGE_BYTES / 2, "size_bytes={size_bytes}");
        assert_eq!(queue.take().len(), 2_000 - MAX_BUILDS_PER_REPORT);
    }

    #[tokio::test(start_paused = true)]
    async fn many_events_are_sent_in_consecutive_reports() {
        let queue = EventQueue::default();
        let events = Vec::from_iter((0..25_000).map(|index| Event::ReleaseRecorded(Round(index))));
        events.iter().for_each(|event| queue.push(event.clone(), true));
        for expected in events.chunks(MAX_EVENTS_PER_REPORT) {
            assert!(queue.wait_until_due(Duration::ZERO).now_or_never().is_some());
            assert!(queue.take_batch() == expected);
        }
        assert!(queue.wait_until_due(Duration::ZERO).now_or_never().is_none());
    }
}
