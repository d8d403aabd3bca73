//! How long this worker's disk takes.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct OperationTimer(Mutex<State>);

#[derive(Default)]
struct State {
    /// The start of each operation in progress, by its sequence number.
    start_times: BTreeMap<u64, Instant>,
    operation_count: u64,
    last_duration: Duration,
}

impl OperationTimer {
    /// Returns the duration of the last measured operation, or the age of the oldest in progress if that is longer. A disk
    /// that hangs completes nothing, and would otherwise keep its last good time.
    pub(super) fn get_duration(&self) -> Duration {
        let state = self.0.lock();
        state.start_times.values().next().map_or(Duration::ZERO, Instant::elapsed).max(state.last_duration)
    }

    /// Runs `operation`, and keeps its duration.
    pub(super) async fn measure<T>(&self, operation: impl Future<Output = T>) -> T {
        let start_time = Instant::now();
        let output = self.watch(operation).await;
        self.0.lock().last_duration = start_time.elapsed();
        output
    }

    /// Runs `operation`, which counts only while it is in progress. A read from the page cache says nothing good of a disk.
    pub(super) async fn watch<T>(&self, operation: impl Future<Output = T>) -> T {
        let number = {
            let mut state = self.0.lock();
            let number = state.operation_count;
            state.operation_count += 1;
            state.start_times.insert(number, Instant::now());
            number
        };
        let _guard = scopeguard::guard((), |()| _ = self.0.lock().start_times.remove(&number));
        operation.await
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn an_operation_that_hangs_counts_until_it_ends_whatever_completes_meanwhile() {
        let timer = OperationTimer::default();
        let measure_others = async {
            timer.measure(sleep(SECOND)).await;
            timer.measure(sleep(2 * SECOND)).await;
            assert_eq!(timer.get_duration(), 3 * SECOND);
        };
        tokio::join!(timer.watch(sleep(10 * SECOND)), measure_others);
        assert_eq!(timer.get_duration(), 2 * SECOND);
    }
}
