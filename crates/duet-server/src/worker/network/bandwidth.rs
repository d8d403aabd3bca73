//! Times a transfer to a neighbor and back. The primary compares that time with the other workers'.
//!
//! A link that is too slow for sums and blobs still answers pings. The probe is hedged, so only this worker's own link makes
//! it slow.

use std::convert::Infallible;
use std::time::Duration;

use duet_control::{Fault, TIMING};
use duet_transport::Side;
use tokio::time::{Instant, sleep};

use super::Network;
use crate::api::EchoBytes;
use crate::worker::view::wait_for_value;

const PROBE_BYTES: usize = 32 << 10;
/// A cordoned worker's link carries nothing else. It passes with about 4 Mbit/s.
const RECOVERY_PROBE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct TransferTimer {
    /// The start of the probe in progress.
    start_time: Option<Instant>,
    last_duration: Duration,
}

impl Network {
    /// See [`WorkerLoad::transfer_time_ms`](duet_control::WorkerLoad::transfer_time_ms).
    pub(crate) fn get_transfer_time(&self) -> Duration {
        let timer = self.transfer_timer.lock();
        timer.start_time.map_or(Duration::ZERO, |time| time.elapsed()).max(timer.last_duration)
    }

    pub(super) async fn run_bandwidth_probes(&self) -> Infallible {
        loop {
            sleep(TIMING.probe_interval).await;
            let start_time = Instant::now();
            self.transfer_timer.lock().start_time = Some(start_time);
            let last_duration = if self.probe_bandwidth().await { start_time.elapsed() } else { Duration::ZERO };
            *self.transfer_timer.lock() = TransferTimer { start_time: None, last_duration };
        }
    }

    /// Returns whether the probe's duration counts. It says nothing of the bandwidth if no neighbor answers pings.
    async fn probe_bandwidth(&self) -> bool {
        let is_recovering = self.view.get_state().get_fault() == Some(Fault::SlowNetwork);
        let bytes = vec![0; if is_recovering { RECOVERY_PROBE_BYTES } else { PROBE_BYTES }].into();
        let (ids, directory) = (self.list_proxies((Side::Own, self.identity.id)), self.view.get_directory(Side::Own));
        let neighbors = Vec::from_iter(ids.iter().filter_map(|id| Some(directory.get_member(*id)?.info.clone())));
        let wait_for_isolation = wait_for_value(&self.own_routes, |routes| {
            ids.iter().all(|id| !routes.get_state(*id).is_working()).then_some(())
        });
        tokio::select! {
            biased;
            () = wait_for_isolation => false,
            _ = self.call_hedged(Side::Own, &neighbors, EchoBytes { bytes }) => true,
        }
    }
}
