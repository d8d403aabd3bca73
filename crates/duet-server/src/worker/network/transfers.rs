//! Measures this worker's transfers to and from the other workers of its operator. The primary judges both ends by these figures.

use std::collections::BTreeMap;
use std::time::Duration;

use duet_control::{TIMING, Transfer, WorkerId};
use duet_transport::{Method, RpcError, Side};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Network;

/// A rate is measured over at least this many bytes, because a limited link can pass fewer in one burst.
const RATE_SAMPLE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct TransferMeter(Mutex<BTreeMap<WorkerId, SourceState>>);

#[derive(Default)]
struct SourceState {
    /// The start of each call in progress, oldest first.
    start_times: Vec<Instant>,
    last_duration: Duration,
    /// The bytes and the highest rate since the last report.
    byte_count: u64,
    bytes_per_second: Option<u64>,
    /// The bytes and the time of the reads since the last rate.
    sample: (u64, Duration),
}

impl Network {
    /// Like [`Self::call_worker`], for bytes that the worker `source` of this operator holds. `count_bytes` sizes the response.
    pub(crate) async fn read_from_worker<M: Method + Clone>(
        &self,
        source: WorkerId,
        request: M,
        timeout: Duration,
        count_bytes: impl FnOnce(&M::Response) -> usize,
    ) -> Result<M::Response, RpcError> {
        let read = self.call_worker(Side::Own, source, request, timeout);
        self.transfers.measure_call(source, read, true, |result| result.as_ref().map_or(0, count_bytes)).await
    }

    /// Runs `write`, which sends `byte_count` bytes to the worker `target` of this operator, or else to another.
    pub(crate) async fn measure_write<T, E>(
        &self,
        target: WorkerId,
        byte_count: usize,
        write: impl Future<Output = Result<(WorkerId, T), E>>,
    ) -> Result<(WorkerId, T), E> {
        let count_bytes =
            |result: &Result<_, E>| if matches!(result, Ok((id, _)) if *id == target) { byte_count } else { 0 };
        // Its time includes a sync, so it shows no rate.
        self.transfers.measure_call(target, write, false, count_bytes).await
    }

    /// Returns the transfers since the last call. A link that answers no pings is not slow: its calls take another route.
    pub(crate) fn take_transfers(&self) -> Vec<Transfer> {
        let mut transfers = self.transfers.take_transfers();
        let routes = self.own_routes.borrow();
        transfers.iter_mut().for_each(|transfer| transfer.is_slow &= routes.is_proven(transfer.source));
        transfers
    }
}

impl TransferMeter {
    async fn measure_call<T>(
        &self,
        source: WorkerId,
        call: impl Future<Output = T>,
        shows_rate: bool,
        count_bytes: impl FnOnce(&T) -> usize,
    ) -> T {
        let start_time = self.0.lock().entry(source).or_default().start_call();
        let mut byte_count = scopeguard::guard(0, |byte_count| {
            self.0.lock().entry(source).or_default().end_call(start_time, byte_count, shows_rate);
        });
        let output = call.await;
        *byte_count = count_bytes(&output) as u64;
        output
    }

    fn take_transfers(&self) -> Vec<Transfer> {
        let mut states = self.0.lock();
        states.retain(|_, state| !state.start_times.is_empty() || state.byte_count > 0);
        let take_transfer = |(&source, state): (&WorkerId, &mut SourceState)| Transfer {
            source,
            byte_count: std::mem::take(&mut state.byte_count),
            bytes_per_second: state.bytes_per_second.take(),
            is_slow: (state.start_times.first())
                .is_some_and(|time| time.elapsed().max(state.last_duration) >= TIMING.report_interval / 2),
        };
        states.iter_mut().map(take_transfer).collect()
    }
}

impl SourceState {
    /// Reads the clock under the caller's lock, so that `start_times` stays sorted when threads start calls together.
    fn start_call(&mut self) -> Instant {
        let start_time = Instant::now();
        self.start_times.push(start_time);
        start_time
    }

    fn end_call(&mut self, start_time: Instant, byte_count: u64, shows_rate: bool) {
        self.start_times.remove(self.start_times.partition_point(|time| *time < start_time));
        (self.last_duration, self.byte_count) = (start_time.elapsed(), self.byte_count + byte_count);
        if shows_rate {
            self.sample = (self.sample.0 + byte_count, self.sample.1 + self.last_duration);
        }
        if self.sample.0 >= RATE_SAMPLE_BYTES {
            let (byte_count, duration) = std::mem::take(&mut self.sample);
            let rate = byte_count * 1_000_000 / (duration.as_micros() as u64).max(1);
            self.bytes_per_second = self.bytes_per_second.max(Some(rate));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[test]
    fn calls_of_many_threads_all_end() {
        let meter = TransferMeter::default();
        let read = || meter.measure_call(WorkerId(1), async {}, false, |()| 1).now_or_never().unwrap();
        std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(|| (0..20_000).for_each(|_| read()))));
        assert_eq!(meter.take_transfers()[0].byte_count, 160_000);
        assert!(meter.take_transfers().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_source_is_slow_only_while_it_is_awaited_and_its_reads_take_long() {
        let (meter, source) = (TransferMeter::default(), WorkerId(1));
        let read = |ms| meter.measure_call(source, sleep(Duration::from_millis(ms)), true, |()| 200_000);
        let take_after = async |ms| {
            sleep(Duration::from_millis(ms)).await;
            meter.take_transfers()
        };
        let expect =
            |byte_count, bytes_per_second, is_slow| [Transfer { source, byte_count, bytes_per_second, is_slow }];
        assert_eq!(tokio::join!(read(100), take_after(50)).1, expect(0, None, false));
        assert_eq!(tokio::join!(read(900), take_after(500)).1, expect(200_000, None, true));
        assert_eq!(tokio::join!(read(100), take_after(50)).1, expect(200_000, Some(400_000), true));
        timeout(Duration::from_secs(1), read(5000)).await.unwrap_err();
        assert_eq!(meter.take_transfers(), expect(200_000, None, false));
        assert_eq!(meter.take_transfers(), []);
    }
}
