//! Collects the history of a run, and tells the other tasks how far the run has come.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::time::{Instant, SystemTime};

use anyhow::Result;
use duet_client::TrainingInput;
use duet_model::Row;
use duet_protocol::{Round, UploadId, Version};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

use crate::fingerprint::FingerprintKey;
use crate::history::{Fetch, History, Interval, PhoneId, Upload, UploadKind};
use crate::record::HistoryWriter;
use crate::scenario::Scenario;
use crate::served::compute_crc32;

pub(crate) struct Recorder {
    origin: Instant,
    /// The reading of the history's clock at `origin`.
    origin_us: u64,
    round_size: u32,
    fingerprint_key: FingerprintKey,
    history: Mutex<History>,
    writer: Option<Mutex<HistoryWriter>>,
    ack_counts: Mutex<HashMap<Round, u32>>,
    /// The number of distinct acked uploads.
    pub acked_count: watch::Sender<u64>,
    /// Every earlier round is known to be sealed.
    pub open_round: watch::Sender<Round>,
    /// The highest version that is known to be published.
    pub published_version: watch::Sender<Version>,
    /// The number of growths that both operators have published, and a version that has them all.
    pub growths: watch::Sender<(usize, Version)>,
    /// The faults and series that need more rounds. While there is one, the load adds a round whenever it is about to end.
    pub waiting_fault_count: AtomicUsize,
    /// Describes the first limit of the system that kept a phone from connecting.
    pub exhausted_limit: OnceLock<String>,
}

impl Recorder {
    /// Starts the clock. With a `writer`, the rows of fetches and updates are written as well.
    pub fn new(scenario: &Scenario, writer: Option<HistoryWriter>) -> Self {
        Self {
            origin: Instant::now(),
            origin_us: 0,
            round_size: scenario.phones_per_round,
            fingerprint_key: FingerprintKey::new(scenario.seed),
            history: Mutex::default(),
            writer: writer.map(Mutex::new),
            ack_counts: Mutex::default(),
            acked_count: watch::Sender::default(),
            open_round: watch::Sender::default(),
            published_version: watch::Sender::default(),
            growths: watch::Sender::default(),
            waiting_fault_count: AtomicUsize::new(0),
            exhausted_limit: OnceLock::new(),
        }
    }

    /// Starts the clock at the Unix time, so that the histories of several machines can be merged. It stays monotonic.
    pub fn with_unix_clock(self) -> Result<Self> {
        Ok(Self { origin: Instant::now(), origin_us: SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64, ..self })
    }

    pub fn get_time_us(&self) -> u64 {
        self.convert_instant(Instant::now())
    }

    fn convert_instant(&self, instant: Instant) -> u64 {
        self.origin_us + (instant - self.origin).as_micros() as u64
    }

    pub fn convert_interval(&self, started_at: Instant, ended_at: Instant) -> Interval {
        Interval { start_us: self.convert_instant(started_at), end_us: self.convert_instant(ended_at) }
    }

    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// Returns the highest round for which an upload was acked.
    pub fn get_last_acked_round(&self) -> Option<Round> {
        self.ack_counts.lock().keys().max().copied()
    }

    /// Records a fetch that has just ended.
    pub fn record_fetch(
        &self,
        phone: PhoneId,
        source: (Option<Round>, usize),
        started_at: Instant,
        input: &TrainingInput,
    ) -> Result<()> {
        let fetch = self.summarize_fetch(phone, source, started_at, input.version, &input.rows);
        self.writer.iter().try_for_each(|writer| writer.lock().write_fetch(&fetch, &input.ratings))
    }

    /// Adds a fetch that has just ended to the history, but not to the record files.
    pub fn summarize_fetch(
        &self,
        phone: PhoneId,
        (hit_round, growth_count): (Option<Round>, usize),
        started_at: Instant,
        version: Version,
        rows: &[Row],
    ) -> Fetch {
        let interval = self.convert_interval(started_at, Instant::now());
        let fetch = Fetch { phone, interval, hit_round, growth_count, version, crc32: compute_crc32(rows) };
        self.lock_history().fetches.push(fetch.clone());
        self.record_publication(version);
        fetch
    }

    /// Records an upload before it is first sent, and returns its index.
    pub fn record_upload(
        &self,
        phone: PhoneId,
        id: UploadId,
        kind: UploadKind,
        is_hostile: bool,
        rows: &[(u32, Row)],
    ) -> Result<usize> {
        let upload = Upload { phone, id, fingerprint: self.fingerprint_key.hash_update(rows), kind };
        if let Some(writer) = &self.writer {
            writer.lock().write_update(&upload, is_hostile, rows)?;
        }
        Ok(self.add_upload(upload))
    }

    /// Adds an upload to the history, but not to the record files, and returns its index.
    pub fn add_upload(&self, upload: Upload) -> usize {
        let uploads = &mut self.lock_history().uploads;
        uploads.push(upload);
        uploads.len() - 1
    }

    /// Counts the first ack of an upload.
    pub fn record_first_ack(&self, round: Round) {
        let is_full =
            *self.ack_counts.lock().entry(round).and_modify(|count| *count += 1).or_insert(1) >= self.round_size;
        raise_value(&self.open_round, Round(round.0 + u64::from(is_full)));
        self.acked_count.send_modify(|count| *count += 1);
    }

    /// Records that `version` and all earlier versions are published by now.
    pub fn record_publication(&self, version: Version) {
        let mut history = self.lock_history();
        let first_new = history.publications_us.last_key_value().map_or(version.0, |(known, _)| known.0 + 1);
        history.publications_us.extend((first_new..=version.0).map(|number| (Version(number), self.get_time_us())));
        drop(history);
        raise_value(&self.open_round, Round(version.0));
        raise_value(&self.published_version, version);
    }

    /// Completes the record files, if any, and returns the history.
    pub fn finish(&self) -> Result<History> {
        let history = std::mem::take(&mut *self.lock_history());
        if let Some(writer) = &self.writer {
            writer.lock().finish(&history)?;
        }
        Ok(history)
    }
}

/// Returns when the value of `sender` satisfies `condition`.
pub(crate) async fn wait_until<T>(sender: &watch::Sender<T>, condition: impl FnMut(&T) -> bool) {
    // The channel stays open while `sender` is borrowed.
    let _ = sender.subscribe().wait_for(condition).await;
}

fn raise_value<T: Ord + Copy>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|current| std::mem::replace(current, value.max(*current)) < value);
}
