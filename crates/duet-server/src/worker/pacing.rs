//! Runs this worker's [`Pacer`] on its share of the target rate, and measures its backlog of uploads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use duet_control::{Member, Pacer};
use duet_protocol::http::{Pacing, Window};
use duet_transport::Side;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::view::View;
use super::{Identity, Shared};

pub(crate) struct PhonePacer {
    identity: Arc<Identity>,
    view: Arc<View>,
    start_time: Instant,
    pacer: Mutex<Pacer>,
    waiting_count: AtomicU32,
}

/// Counts an upload as waiting for the cluster until it is dropped.
pub(super) struct WaitingUpload<'a>(&'a AtomicU32);

impl Drop for WaitingUpload<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl PhonePacer {
    pub(super) fn new(shared: &Shared) -> Self {
        let (identity, view) = (shared.identity.clone(), shared.view.clone());
        Self {
            identity,
            view,
            start_time: Instant::now(),
            pacer: Mutex::default(),
            waiting_count: AtomicU32::default(),
        }
    }

    pub(super) fn add_waiting_upload(&self) -> WaitingUpload<'_> {
        self.waiting_count.fetch_add(1, Ordering::Relaxed);
        WaitingUpload(&self.waiting_count)
    }

    /// Returns the time until the waiting uploads are acked, whichever stage holds them up.
    pub(super) fn estimate_upload_delay(&self) -> Duration {
        self.pacer.lock().get_upload_interval(self.start_time.elapsed()) * self.waiting_count.load(Ordering::Relaxed)
    }

    pub(super) fn record_upload(&self) {
        let target_interval = self.get_target_interval();
        self.pacer.lock().record_upload(self.start_time.elapsed(), target_interval);
    }

    pub(super) fn advise_phone(&self) -> Pacing {
        let target_interval = self.get_target_interval();
        self.pacer.lock().advise_phone(self.start_time.elapsed(), target_interval)
    }

    pub(super) fn refuse_fetch(&self) -> Window {
        self.pacer.lock().refuse_fetch(self.start_time.elapsed())
    }

    pub(super) fn get_refusal_delay(&self) -> Duration {
        self.pacer.lock().get_refusal_delay(self.start_time.elapsed())
    }

    /// The workers divide the target rate as phones choose among them: by weight.
    fn get_target_interval(&self) -> Duration {
        let interval_ns = self.view.get_status().map_or(0, |status| status.upload_interval_ns);
        if interval_ns == 0 {
            return Duration::ZERO;
        }
        let directory = self.view.get_directory(Side::Own);
        let members = directory.list_serving();
        let own_member = members.iter().find(|member| member.id == self.identity.id);
        let own_weight = own_member.map_or(Member::MEDIAN_WEIGHT, |member| member.weight.max(1));
        Duration::from_nanos(interval_ns) * members.iter().map(|member| member.weight).sum::<u32>() / own_weight
    }
}
