//! A node's metrics and readiness. No label or value depends on the contents of a key.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use duet_control::WorkerStatus;
use duet_control::aggregation::PassKind;
use duet_dpf::Width;
use duet_protocol::http::ErrorCode;
use duet_transport::Traffic;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

/// The threshold of `DuetSlowRequests`. It is a bucket's bound, because a quantile inside a bucket is only interpolated.
const SLOW_REQUEST_SECONDS: f64 = 3.0;

/// What a node shows to its operator's monitoring. Clones share their state.
#[derive(Clone)]
pub struct Monitor {
    registry: Arc<Mutex<Registry>>,
    is_ready: Arc<AtomicBool>,
}

impl Default for Monitor {
    fn default() -> Self {
        Self { registry: Arc::new(Mutex::new(Registry::with_prefix("duet"))), is_ready: Arc::default() }
    }
}

impl Monitor {
    /// Returns all metrics in the Prometheus text format 0.0.4.
    pub fn encode_metrics(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::prometheus_text::encode(&mut text, &self.registry.lock())
            .expect("writing to a string succeeds");
        text
    }

    /// Returns whether a coordinator knows its primary and has all listings, or a worker can serve requests.
    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Relaxed)
    }

    pub(crate) fn set_ready(&self, is_ready: bool) {
        self.is_ready.store(is_ready, Ordering::Relaxed);
    }

    fn register_metric<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.registry.lock().register(name, help, metric.clone());
        metric
    }

    pub(crate) fn register_traffic(&self, traffic: &Traffic) {
        self.register_metric("network_bytes", "The bytes exchanged with other nodes and with phones", traffic.clone());
    }

    /// Adds the gauge `duet_NAME`.
    pub fn register_gauge(&self, name: &str, help: &str) -> Gauge {
        self.register_metric(name, help, Gauge::default())
    }
}

/// The metrics of a coordinator. Those that only a primary knows are 0 on the others.
pub(crate) struct CoordinatorMetrics {
    pub(crate) is_primary: Gauge,
    pub(crate) is_impaired: Gauge,
    pub(crate) ledger_height: Gauge,
    pub(crate) published_version: Gauge,
    pub(crate) open_round: Gauge,
    pub(crate) open_round_uploads: Gauge,
    pub(crate) rounds_per_epoch: Gauge,
    pub(crate) observed_rounds_per_epoch: Gauge<f64, AtomicU64>,
    hit_rate: Gauge<f64, AtomicU64>,
    hit_rate_standard_error: Gauge<f64, AtomicU64>,
    hit_rate_drop: Gauge<f64, AtomicU64>,
    pub(crate) undeleted_key_age_seconds: Gauge,
    pub(crate) live_workers: Gauge,
    worker_faults: Family<Labels<3>, Gauge>,
    /// The labels that `worker_faults` has.
    fault_labels: Mutex<HashSet<Labels<3>>>,
    pub(crate) backlog_uploads: Gauge,
    pub(crate) underreplicated_blobs: Gauge,
    pub(crate) unavailable_blobs: Gauge,
    pub(crate) has_disagreement: Gauge,
    pub(crate) is_peer_reachable: Gauge,
    pub(crate) is_accepting_uploads: Gauge,
    pub(crate) is_paused: Gauge,
}

impl CoordinatorMetrics {
    pub(crate) fn set_quality(&self, trend: &duet_model::QualityTrend) {
        let latest = trend.windows.last();
        self.hit_rate.set(latest.map_or(0.0, |window| window.hit_rate));
        self.hit_rate_standard_error.set(latest.map_or(0.0, |window| window.standard_error));
        self.hit_rate_drop.set(trend.compute_drop());
    }

    pub(crate) fn new(monitor: &Monitor) -> Self {
        Self {
            is_primary: monitor.register_gauge("is_primary", "1 while this coordinator is the primary"),
            is_impaired: monitor
                .register_gauge("is_impaired", "1 while this coordinator lacks a link or speed that another has"),
            ledger_height: monitor.register_gauge("ledger_height", "The number of co-signed blocks"),
            published_version: monitor.register_gauge("published_version", "The latest published version, or -1"),
            open_round: monitor.register_gauge("open_round", "The round that takes uploads"),
            open_round_uploads: monitor.register_gauge("open_round_uploads", "The uploads in the open round"),
            rounds_per_epoch: monitor.register_gauge("rounds_per_epoch", "The value of that parameter"),
            observed_rounds_per_epoch: monitor.register_metric(
                "observed_rounds_per_epoch",
                "The active devices divided by the size of a round, or 0 until that is measured",
                Gauge::default(),
            ),
            hit_rate: monitor.register_metric(
                "hit_rate",
                "The share of phones for which the model finds a held-out track, or 0 without reports",
                Gauge::default(),
            ),
            hit_rate_standard_error: monitor.register_metric(
                "hit_rate_standard_error",
                "The standard error of the hit rate, or 0 without reports",
                Gauge::default(),
            ),
            hit_rate_drop: monitor.register_metric(
                "hit_rate_drop",
                "How far the hit rate is below its best recent value, beyond the noise of both",
                Gauge::default(),
            ),
            undeleted_key_age_seconds: monitor.register_gauge(
                "undeleted_key_age_seconds",
                "The time since the expiry of the oldest HPKE key that this coordinator's root.key derives",
            ),
            live_workers: monitor.register_gauge("live_workers", "The workers that are registered with the primary"),
            worker_faults: monitor.register_metric(
                "worker_fault",
                "1 for each worker that is cordoned, or would be if the operator could spare it",
                Family::default(),
            ),
            fault_labels: Mutex::default(),
            backlog_uploads: monitor.register_gauge("backlog_uploads", "The acked uploads that are not yet evaluated"),
            underreplicated_blobs: monitor
                .register_gauge("underreplicated_blobs", "The required blobs that lack copies"),
            unavailable_blobs: monitor
                .register_gauge("unavailable_blobs", "The required blobs that no running worker has"),
            has_disagreement: monitor
                .register_gauge("has_disagreement", "1 while the next version waits for two equal results"),
            is_accepting_uploads: monitor
                .register_gauge("is_accepting_uploads", "1 unless the primary refuses uploads"),
            is_paused: monitor.register_gauge("is_paused", "1 while this operator pauses the rounds"),
            is_peer_reachable: monitor
                .register_gauge("is_peer_reachable", "1 while the other operator's primary answers"),
        }
    }

    /// Replaces the series of `duet_worker_fault`. A healthy worker has one too, so that a missing series is not read as health.
    pub(crate) fn set_faults(&self, workers: &[WorkerStatus]) {
        let mut current = HashSet::new();
        for worker in workers {
            let cordon = worker.state.get_fault();
            let fault = cordon.or(worker.deferred_fault);
            let labels = [
                ("worker", worker.info.address.clone()),
                ("reason", serde_json::json!(fault).as_str().unwrap_or_default().to_owned()),
                ("cordoned", cordon.is_some().to_string()),
            ];
            self.worker_faults.get_or_create(&labels).set(fault.is_some().into());
            current.insert(labels);
        }
        let mut previous = self.fault_labels.lock();
        for labels in previous.difference(&current) {
            self.worker_faults.remove(labels);
        }
        *previous = current;
    }
}

type Labels<const N: usize> = [(&'static str, String); N];

/// The metrics of a worker.
pub(crate) struct WorkerMetrics {
    requests: Family<Labels<2>, Counter>,
    request_duration: Family<Labels<1>, Histogram>,
    stage_duration: Family<Labels<1>, Histogram>,
    concurrency_limit: Family<Labels<1>, Gauge>,
    batch_size: Family<Labels<1>, Histogram>,
    /// The keys of fetches and of uploads in `batch_size`, which are not exported again.
    key_counts: [AtomicU64; 2],
    pub(crate) evaluated_uploads: Counter,
    evaluated_rows: Family<Labels<2>, Counter>,
    failed_checks: Family<Labels<1>, Counter>,
    pub(crate) guard_failed_rows: Counter,
    pub(crate) guard_suspect_rows: Counter,
    pub(crate) undecided_votes: Counter,
    pub(crate) hedged_calls: Counter,
    pub(crate) loaded_version: Gauge,
    pub(crate) stored_bytes: Gauge,
    pub(crate) has_space: Gauge,
    pub(crate) corrupt_blobs: Counter,
    pub(crate) damaged_serving_shards: Counter,
    pub(crate) disk_time_seconds: Gauge<f64, AtomicU64>,
    pub(crate) stall_seconds: Gauge<f64, AtomicU64>,
    pub(crate) utilization: Gauge<f64, AtomicU64>,
    pub(crate) outbound_connections: Gauge,
    pub(crate) faulty_links: Gauge,
}

impl WorkerMetrics {
    pub(crate) fn new(monitor: &Monitor) -> Self {
        let create_histogram: fn() -> Histogram = || {
            let mut bounds = Vec::from_iter(exponential_buckets(0.004, 2.0, 14).chain([SLOW_REQUEST_SECONDS]));
            bounds.sort_by(f64::total_cmp);
            Histogram::new(bounds)
        };
        let create_size_histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(1.0, 2.0, 9));
        // A series that starts at its first failure would show no increase for it.
        let failed_checks = Family::<Labels<1>, Counter>::default();
        for check in ["sparsity", "range"] {
            failed_checks.get_or_create(&[("check", check.to_owned())]).inc_by(0);
        }
        Self {
            requests: monitor.register_metric(
                "requests",
                "The fetches and uploads of phones, by result",
                Family::default(),
            ),
            request_duration: monitor.register_metric(
                "request_duration_seconds",
                "The time from a request's last byte to its successful response",
                Family::new_with_constructor(create_histogram),
            ),
            stage_duration: monitor.register_metric(
                "stage_duration_seconds",
                "The time of each stage of a batch of fetches or uploads, with its queues",
                Family::new_with_constructor(create_histogram),
            ),
            concurrency_limit: monitor.register_metric(
                "concurrency_limit",
                "The fetches or uploads that this worker may have in progress",
                Family::default(),
            ),
            batch_size: monitor.register_metric(
                "batch_size",
                "The keys in each pass over the model or an accumulator",
                Family::new_with_constructor(create_size_histogram),
            ),
            key_counts: Default::default(),
            evaluated_uploads: monitor.register_metric(
                "evaluated_uploads",
                "The uploads added to accumulators",
                Counter::default(),
            ),
            evaluated_rows: monitor.register_metric(
                "evaluated_rows",
                "The rows of the totals that this worker has opened, by pass and width",
                Family::default(),
            ),
            failed_checks: monitor.register_metric(
                "failed_checks",
                "The uploads whose failure of the sparsity or the range check a second worker has confirmed",
                failed_checks,
            ),
            guard_failed_rows: monitor.register_metric(
                "guard_failed_rows",
                "The rows that failed the plausibility guard in the shards that this worker has built",
                Counter::default(),
            ),
            guard_suspect_rows: monitor.register_metric(
                "guard_suspect_rows",
                "The rows that keep an unusual, unconfirmed change in the shards that this worker has built",
                Counter::default(),
            ),
            undecided_votes: monitor.register_metric(
                "undecided_votes",
                "The repeated computations on which no two workers agreed",
                Counter::default(),
            ),
            hedged_calls: monitor.register_metric(
                "hedged_calls",
                "The calls repeated to another worker",
                Counter::default(),
            ),
            loaded_version: monitor.register_gauge("loaded_version", "The newest version in memory, or -1"),
            stored_bytes: monitor.register_gauge("stored_bytes", "The size of all blobs on this worker's disk"),
            has_space: monitor.register_gauge("has_space", "1 while the disk has room for uploads"),
            damaged_serving_shards: monitor.register_metric(
                "damaged_serving_shards",
                "The times that a serving table was found damaged in memory",
                Counter::default(),
            ),
            disk_time_seconds: monitor.register_metric(
                "disk_time_seconds",
                "The duration of the last write, or of an operation in progress",
                Gauge::default(),
            ),
            utilization: monitor.register_metric(
                "utilization",
                "The share of its available processor time that the worker used",
                Gauge::default(),
            ),
            stall_seconds: monitor.register_metric(
                "stall_seconds",
                "How late the last 16 sleeps of 20 ms ended, in total",
                Gauge::default(),
            ),
            outbound_connections: monitor
                .register_gauge("outbound_connections", "The connections that this worker has opened to other nodes"),
            faulty_links: monitor.register_gauge("faulty_links", "The workers that this one cannot call directly"),
            corrupt_blobs: monitor.register_metric(
                "corrupt_blobs",
                "The stored blobs that failed verification",
                Counter::default(),
            ),
        }
    }

    pub(crate) fn record_rows(&self, kind: PassKind, widths: &[Option<Width>]) {
        for width in Width::ALL {
            let labels = [("pass", format!("{kind:?}").to_lowercase()), ("bits", (width as u8).to_string())];
            let row_count = widths.iter().filter(|other| **other == Some(width)).count();
            self.evaluated_rows.get_or_create(&labels).inc_by(row_count as u64);
        }
    }

    pub(crate) fn record_batch(&self, kind: &str, key_count: usize) {
        tracing::trace!(pass_kind = %kind, key_count, "ran a pass");
        self.batch_size.get_or_create(&[("kind", kind.to_owned())]).observe(key_count as f64);
        let [fetch_key_count, update_key_count] = &self.key_counts;
        match kind {
            "page_fetch" => {}
            "fetch" => _ = fetch_key_count.fetch_add(key_count as u64, Ordering::Relaxed),
            _ => _ = update_key_count.fetch_add(key_count as u64, Ordering::Relaxed),
        }
    }

    /// Returns the keys of fetches of rows, and those of uploads, in all batches so far.
    pub(crate) fn get_key_counts(&self) -> [u64; 2] {
        self.key_counts.each_ref().map(|count| count.load(Ordering::Relaxed))
    }

    pub(crate) fn record_window(&self, kind: &str, limit: usize) {
        self.concurrency_limit.get_or_create(&[("kind", kind.to_owned())]).set(limit as i64);
    }

    /// Awaits `future`, and records its duration as that of `stage`.
    pub(crate) async fn time_stage<T>(&self, stage: &str, future: impl Future<Output = T>) -> T {
        let (start_time, output) = (tokio::time::Instant::now(), future.await);
        self.stage_duration.get_or_create(&[("stage", stage.to_owned())]).observe(start_time.elapsed().as_secs_f64());
        output
    }

    pub(crate) fn record_failed_check(&self, check: &str) {
        self.failed_checks.get_or_create(&[("check", check.to_owned())]).inc();
    }

    pub(crate) fn record_request(&self, kind: &str, result: Result<Duration, ErrorCode>) {
        let kind_label = ("kind", kind.to_owned());
        if let Ok(duration) = result {
            self.request_duration.get_or_create(std::array::from_ref(&kind_label)).observe(duration.as_secs_f64());
        }
        let result_name = result.map_or_else(get_code_name, |_| "ok".into());
        self.requests.get_or_create(&[kind_label, ("result", result_name)]).inc();
    }
}

/// Returns the name that `code` has in JSON.
pub(crate) fn get_code_name(code: ErrorCode) -> String {
    serde_json::json!(code).as_str().unwrap_or_default().to_owned()
}
