//! Runs this worker's [`Pacer`] on its share of the target rate.

use std::sync::Arc;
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
}

impl PhonePacer {
    pub(super) fn new(shared: &Shared) -> Self {
        let (identity, view) = (shared.identity.clone(), shared.view.clone());
        Self { identity, view, start_time: Instant::now(), pacer: Mutex::default() }
    }

    pub(super) fn advise_phone(&self) -> Pacing {
        let target_interval = self.get_target_interval();
        let is_ahead = self.view.get_status().is_ok_and(|status| status.is_ahead_of_schedule);
        self.pacer.lock().advise_phone(self.start_time.elapsed(), target_interval, is_ahead)
    }

    pub(super) fn refuse_fetch(&self, fetch_interval: Duration) -> Window {
        self.pacer.lock().refuse_fetch(self.start_time.elapsed(), fetch_interval)
    }

    pub(super) fn get_refusal_delay(&self) -> Duration {
        self.pacer.lock().get_refusal_delay(self.start_time.elapsed())
    }

    /// The workers divide the target rate as phones choose among them: by weight. New phones know only the
    /// operator's `endpoints`, which divide it equally.
    fn get_target_interval(&self) -> Duration {
        let interval_ns = self.view.get_status().map_or(0, |status| status.upload_interval_ns);
        if interval_ns == 0 {
            return Duration::ZERO;
        }
        let directory = self.view.get_directory(Side::Own);
        let members = directory.list_serving();
        let own_member = members.iter().find(|member| member.id == self.identity.id);
        let own_weight = own_member.map_or(Member::MEDIAN_WEIGHT, |member| member.weight.max(1));
        let interval = Duration::from_nanos(interval_ns);
        let own_interval = interval * members.iter().map(|member| member.weight).sum::<u32>() / own_weight;
        let endpoints = &self.identity.deployment.get_profile(self.identity.party).endpoints;
        match endpoints.iter().any(|url| self.identity.info.has_url(url)) {
            true => own_interval.min(interval * endpoints.len() as u32),
            false => own_interval,
        }
    }
}
