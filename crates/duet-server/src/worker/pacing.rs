//! Runs this worker's [`Pacer`] on its share of the target rate.

use std::sync::Arc;
use std::time::Duration;

use duet_control::{Member, Pacer};
use duet_protocol::http::{Pacing, Window};
use duet_transport::Side;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::admission::AdmissionControl;
use super::view::View;
use super::{Identity, Shared};

pub(crate) struct PhonePacer {
    identity: Arc<Identity>,
    view: Arc<View>,
    admission: Arc<AdmissionControl>,
    start_time: Instant,
    pacer: Mutex<Pacer>,
}

impl PhonePacer {
    pub(super) fn new(shared: &Shared) -> Self {
        let (identity, view) = (shared.identity.clone(), shared.view.clone());
        Self {
            identity,
            view,
            admission: shared.admission.clone(),
            start_time: Instant::now(),
            pacer: Mutex::default(),
        }
    }

    pub(super) fn add_waiting_upload(&self) -> impl Drop {
        self.admission.upload_window.add_request()
    }

    pub(super) fn estimate_upload_delay(&self) -> Duration {
        self.admission.upload_window.estimate_delay()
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
        let fetch_interval = self.admission.fetch_window.get_interval();
        self.pacer.lock().refuse_fetch(self.start_time.elapsed(), fetch_interval)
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
