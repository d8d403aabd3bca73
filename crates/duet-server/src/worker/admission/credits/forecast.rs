//! Predicts the uploads of the sessions that have started, from the delays of earlier ones.
//!
//! For each age it divides the uploads that came at that age by the sessions that have reached it, so sessions that are still
//! training do not count as abandoned.

use std::collections::{BTreeMap, VecDeque};

use duet_protocol::DeviceId;

use super::TICK;

/// The ticks for which a session is followed: 256 s.
pub(super) const AGE_COUNT: usize = 1024;
/// The time constant of the counts, in ticks: 120 s.
const MEMORY_TICKS: f64 = 480.0;
/// An upload may still come after 20 s plus this multiple of the mean delay, or within [`MEMORY_TICKS`] if that is unknown.
const LATE_TICKS: f64 = 80.0;
const LATE_FACTOR: f64 = 8.0;
/// The share of sessions with an upload is measured once this many have reached each of those ages.
const MIN_SAMPLE_COUNT: f64 = 16.0;
/// The least share that is assumed until then.
const MIN_INITIAL_SHARE: f64 = 0.9;
/// A recommendation is a fetch without an upload, and an outbox sends an upload without a fetch.
const SHARE_RANGE: (f64, f64) = (1.0 / 16.0, 1.25);
/// About 4 MB. Beyond this the delays come from a sample of the sessions.
const MAX_DEVICE_COUNT: usize = 1 << 16;

pub(super) struct UploadForecast {
    /// The sessions that started in each tick, by their age.
    session_counts: VecDeque<u32>,
    ages: Vec<AgeCounts>,
    devices: BTreeMap<DeviceId, Session>,
    /// The decayed count of the uploads whose fetch this worker has not recorded.
    unmatched_count: f64,
    upload_share: f64,
    mean_delay_seconds: f64,
    /// The uploads that the sessions of earlier ticks have yet to send.
    expected_count: f64,
}

#[derive(Clone, Copy, Default)]
struct AgeCounts {
    /// The uploads of this age in the current tick.
    new_upload_count: u32,
    /// Decayed counts.
    upload_count: f64,
    session_count: f64,
}

struct Session {
    start_tick: u64,
    /// A repeated attempt is not another upload.
    has_upload: bool,
}

impl Default for UploadForecast {
    fn default() -> Self {
        Self {
            session_counts: vec![0; AGE_COUNT].into(),
            ages: vec![AgeCounts::default(); AGE_COUNT],
            devices: BTreeMap::new(),
            unmatched_count: 0.0,
            upload_share: 1.0,
            mean_delay_seconds: 0.0,
            expected_count: 0.0,
        }
    }
}

impl UploadForecast {
    pub(super) fn add_session(&mut self, device: DeviceId, tick: u64) {
        self.session_counts[0] += 1;
        self.insert_device(device, Session { start_tick: tick, has_upload: false });
    }

    pub(super) fn remove_session(&mut self, device: DeviceId, start_tick: u64, tick: u64) {
        let age = (tick - start_tick) as usize;
        let Some(count) = self.session_counts.get_mut(age) else { return };
        *count = count.saturating_sub(1);
        self.ages[..age].iter_mut().for_each(|counts| counts.session_count = (counts.session_count - 1.0).max(0.0));
        if age > 0 {
            self.expected_count = (self.expected_count - self.upload_share).max(0.0);
        }
        self.end_session(device);
    }

    pub(super) fn record_upload(&mut self, device: DeviceId, tick: u64) {
        match self.devices.get(&device) {
            Some(Session { has_upload: true, .. }) => return,
            Some(session) if tick - session.start_tick < AGE_COUNT as u64 => {
                self.ages[(tick - session.start_tick) as usize].new_upload_count += 1;
            }
            _ => self.unmatched_count += 1.0,
        }
        self.insert_device(device, Session { start_tick: tick, has_upload: true });
    }

    pub(super) fn end_session(&mut self, device: DeviceId) {
        self.devices.remove(&device);
    }

    pub(super) fn end_tick(&mut self, tick: u64) {
        let decay = 1.0 - 1.0 / MEMORY_TICKS;
        self.unmatched_count *= decay;
        for (counts, &session_count) in self.ages.iter_mut().zip(&self.session_counts) {
            counts.upload_count = decay * counts.upload_count + f64::from(std::mem::take(&mut counts.new_upload_count));
            counts.session_count = decay * counts.session_count + f64::from(session_count);
        }
        self.session_counts.pop_back();
        self.session_counts.push_front(0);
        self.update_estimates();
        if tick.is_multiple_of(64) {
            self.devices.retain(|_, session| tick < session.start_tick + AGE_COUNT as u64);
        }
    }

    /// Returns the uploads for each session.
    pub(super) fn get_upload_share(&self) -> f64 {
        self.upload_share
    }

    /// Returns the mean seconds from a session's start to its upload, or 0 before the first upload.
    pub(super) fn get_mean_delay(&self) -> f64 {
        self.mean_delay_seconds
    }

    /// Returns the seconds after which more sessions show as more uploads.
    pub(super) fn get_feedback_delay(&self) -> f64 {
        if self.mean_delay_seconds == 0.0 { f64::INFINITY } else { self.mean_delay_seconds.max(1.0) }
    }

    pub(super) fn count_expected_uploads(&self) -> f64 {
        self.expected_count + self.upload_share * f64::from(self.session_counts[0])
    }

    fn insert_device(&mut self, device: DeviceId, session: Session) {
        if self.devices.len() < MAX_DEVICE_COUNT || self.devices.contains_key(&device) {
            self.devices.insert(device, session);
        }
    }

    fn update_estimates(&mut self) {
        // `later_share` is the share of the sessions that upload at this age or later.
        let (mut later_share, mut delay_ticks, mut expected_count, mut matched_count) = (0.0, 0.0, 0.0, 0.0);
        for (counts, &session_count) in self.ages.iter().zip(&self.session_counts).rev() {
            later_share += counts.upload_count / counts.session_count.max(MIN_SAMPLE_COUNT);
            delay_ticks += later_share;
            expected_count += later_share * f64::from(session_count);
            matched_count += counts.upload_count;
        }
        let has_delays = matched_count >= 0.5;
        // Behind a load balancer, the unmatched uploads stand for this worker's sessions that upload elsewhere.
        let share = match has_delays {
            true => later_share * (1.0 + self.unmatched_count / matched_count),
            false => self.unmatched_count / self.ages[0].session_count.max(1.0),
        };
        let mean_delay_ticks = has_delays.then(|| delay_ticks / later_share);
        let max_age = mean_delay_ticks.map_or(MEMORY_TICKS, |ticks| MEMORY_TICKS.min(LATE_TICKS + LATE_FACTOR * ticks));
        let is_measured = self.ages[..=max_age as usize].iter().all(|counts| counts.session_count >= MIN_SAMPLE_COUNT);
        self.upload_share = share.clamp(if is_measured { SHARE_RANGE.0 } else { MIN_INITIAL_SHARE }, SHARE_RANGE.1);
        self.mean_delay_seconds = TICK.as_secs_f64() * mean_delay_ticks.unwrap_or_default();
        self.expected_count = if has_delays { self.upload_share * expected_count / later_share } else { 0.0 };
    }
}
