//! Estimates what a deployment needs. Memory, the disk reserve and the sizes of messages come from the workers' own
//! formulas. The processor times are fitted to the runs in `docs/reference/scaling.md` (`journal/sizing-model.md`).

use anyhow::{Context, Result};
use duet_control::DiskReserve;
use duet_control::memory::{MIB, compute_required_bytes, compute_thread_bytes, find_min_range_count};
use duet_dpf::{Catalog, ROW_BYTES, SERVING_ROW_BYTES, Width};
use duet_ledger::{Policy, RetentionPolicy};
use duet_model::{IndexShape, PublicIndex, Rule};
use duet_protocol::{PLANE_COUNT, Parameters, Request, RequestKind, UploadId};
use serde::Serialize;

/// A saturated operator's time on a Zen 5 hyperthread for one session, without the next two terms.
const SESSION_SECONDS: f64 = 9e-3;
/// The same for each row of the catalog, under an app's own rule.
const UNCHECKED_ROW_SECONDS: f64 = 6.2e-9;
/// The same with `checks_every_row = false`.
const SAMPLED_ROW_SECONDS: f64 = 8.2e-9;
/// The same by default. `journal/every-row-kernel.md` has its source.
const CHECKED_ROW_SECONDS: f64 = 24e-9;
/// The same for each byte that one of its workers sends to another.
const INTERNAL_BYTE_SECONDS: f64 = 12e-9;
/// The same for a row of the model or of the index in one fetch.
const SCAN_ROW_SECONDS: f64 = 1e-9;
/// The factor by which the cores exceed what the peak saturates.
const SLACK_FACTOR: f64 = 1.25;
/// The primary has been measured with 400 workers.
const MAX_WORKER_COUNT: u32 = 1000;
const COORDINATOR_COUNT: u32 = 3;
const COORDINATOR_CORE_COUNT: u32 = 2;
/// The mean rated rows of a session, and the skew of their popularity, as in `duet simulate`.
const SESSION_ROW_COUNT: f64 = 175.0;
const ZIPF_EXPONENT: f64 = 0.85;
/// The share of its bytes that a changed row takes in a delta.
const DELTA_ROW_RATIO: f64 = 0.25;
/// A version's Gram matrix, which comes with each answer under the ranking rule.
const GRAM_BYTES: f64 = 8_356.0;
const SECONDS_PER_DAY: f64 = 86_400.0;
const GB: f64 = 1e9;

/// The demand, the machines and the prices.
pub struct Inputs {
    /// Its `max_round_size` is the size of each round.
    pub parameters: Parameters,
    pub sessions_per_day: f64,
    pub refreshes_per_day: f64,
    pub peak_ratio: f64,
    pub has_compact_keys: bool,
    pub worker_core_count: u32,
    pub worker_memory_bytes: u64,
    pub core_speed: f64,
    pub core_hour_price: f64,
    pub egress_gb_price: f64,
    pub disk_gb_month_price: f64,
}

/// Machines are those of one operator. Egress and costs are those of both.
#[derive(Debug, Serialize)]
pub struct Plan {
    pub peak_updates_per_second: f64,
    pub peak_round_seconds: f64,
    pub rounds_per_day: f64,
    pub worker_count: u32,
    pub worker_core_count: u32,
    /// The workers' cores that the peak would saturate.
    pub saturated_core_count: f64,
    pub range_count: u16,
    pub coordinator_count: u32,
    pub coordinator_core_count: u32,
    pub worker_memory_bytes: u64,
    pub worker_disk_bytes: u64,
    /// Each way, at the peak, on an average worker of the leader.
    pub worker_bits_per_second: u64,
    pub phone_sent_bytes_per_session: u64,
    pub internal_bytes_per_update: u64,
    pub egress_bytes_per_update: u64,
    pub egress_bytes_per_refresh: u64,
    pub egress_bytes_per_day: u64,
    pub daily_cost: DailyCost,
}

#[derive(Debug, Serialize)]
pub struct DailyCost {
    pub machines: f64,
    pub disks: f64,
    pub update_egress: f64,
    pub recommendation_egress: f64,
    pub total: f64,
}

/// The bytes of one session or refresh on each link.
struct Traffic {
    from_phone: f64,
    to_phone: f64,
    between_operators: f64,
    /// Within one operator, without the tables and the accumulators.
    internal: f64,
    /// On each of its copies.
    stored: f64,
}

impl Inputs {
    /// Returns the plan, or an error if no number of ranges fits a worker's memory.
    pub fn compute_plan(&self) -> Result<Plan> {
        let (parameters, rule) = (&self.parameters, self.parameters.learning.rule);
        let range_count = find_min_range_count(parameters, rule, self.worker_memory_bytes).with_context(|| {
            format!(
                "a worker needs at least {} MiB of memory for catalog_rows={}, however many there are",
                compute_required_bytes(parameters, rule, duet_control::memory::get_max_range_count(parameters)) / MIB,
                parameters.catalog_rows
            )
        })?;
        let policy = Policy::new(parameters.max_round_size);
        let (row_count, round_size) = (f64::from(parameters.catalog_rows), f64::from(parameters.max_round_size));
        let [session, refresh] = self.count_traffic(range_count)?;
        let [update_rate, refresh_rate] =
            [self.sessions_per_day, self.refreshes_per_day].map(|count| self.peak_ratio * count / SECONDS_PER_DAY);
        let total_bytes = Width::Bits8.get_total_bytes() as f64;
        // Each worker moves a serving table or an accumulator of its range in each round, or both if there are no roles.
        let count_internal_bytes = |worker_count: u32| {
            let table_count = if worker_count as usize >= policy.min_workers_for_roles { 1.0 } else { 2.0 };
            let range_bytes = table_count * total_bytes * row_count / f64::from(range_count);
            session.internal + f64::from(worker_count) * range_bytes / round_size
        };
        let row_seconds = match rule {
            Rule::AppSupplied => UNCHECKED_ROW_SECONDS,
            _ if parameters.is_every_row_checked() => CHECKED_ROW_SECONDS,
            _ => SAMPLED_ROW_SECONDS,
        };
        let count_saturated_cores = |worker_count| {
            let update_seconds =
                SESSION_SECONDS + row_seconds * row_count + INTERNAL_BYTE_SECONDS * count_internal_bytes(worker_count);
            // The index has three quarters of a serving table's bytes.
            let refresh_seconds =
                SESSION_SECONDS + SCAN_ROW_SECONDS * 1.75 * row_count + INTERNAL_BYTE_SECONDS * refresh.internal;
            (update_rate * update_seconds + refresh_rate * refresh_seconds) / self.core_speed
        };
        // The loss of any worker leaves each range and each copy one.
        let min_worker_count = u32::from(range_count).max(policy.copy_count as u32) + 1;
        let worker_count = (min_worker_count..=MAX_WORKER_COUNT)
            .find(|&count| f64::from(count * self.worker_core_count) >= SLACK_FACTOR * count_saturated_cores(count))
            .with_context(|| {
                format!("the peak needs over {MAX_WORKER_COUNT} workers; use larger workers or larger rounds")
            })?;

        let shared_bytes = self.count_model_bytes() + self.count_list_bytes() + 2.0 * round_size * session.stored;
        let reserve = DiskReserve::compute(parameters.catalog_rows, worker_count as usize, policy.copy_count);
        let worker_disk_bytes = SLACK_FACTOR * policy.copy_count as f64 * shared_bytes / f64::from(worker_count)
            + reserve.size_bytes as f64;
        let exchanged_bytes = 2.0 * total_bytes * row_count / round_size;
        let update_egress_bytes = session.to_phone + session.between_operators + exchanged_bytes;
        let refresh_egress_bytes = refresh.to_phone + refresh.between_operators;
        let egress_bytes = [self.sessions_per_day * update_egress_bytes, self.refreshes_per_day * refresh_egress_bytes];
        let internal_bytes = count_internal_bytes(worker_count);
        let bytes_per_second = update_rate
            * (session.from_phone + session.to_phone + internal_bytes + exchanged_bytes / 2.0)
            + refresh_rate * (refresh.from_phone + refresh.to_phone + refresh.internal);

        let core_count = worker_count * self.worker_core_count + COORDINATOR_COUNT * COORDINATOR_CORE_COUNT;
        let machines = 2.0 * f64::from(core_count) * 24.0 * self.core_hour_price;
        let disks = 2.0 * f64::from(worker_count) * worker_disk_bytes / GB * self.disk_gb_month_price / 30.0;
        let [update_egress, recommendation_egress] = egress_bytes.map(|bytes| bytes / GB * self.egress_gb_price);
        let total = machines + disks + update_egress + recommendation_egress;
        Ok(Plan {
            peak_updates_per_second: update_rate,
            peak_round_seconds: round_size / update_rate,
            rounds_per_day: self.sessions_per_day / round_size,
            worker_count,
            worker_core_count: self.worker_core_count,
            saturated_core_count: count_saturated_cores(worker_count),
            range_count,
            coordinator_count: COORDINATOR_COUNT,
            coordinator_core_count: COORDINATOR_CORE_COUNT,
            worker_memory_bytes: compute_required_bytes(parameters, rule, range_count)
                + compute_thread_bytes(self.worker_core_count as usize),
            worker_disk_bytes: worker_disk_bytes as u64,
            worker_bits_per_second: (8.0 * bytes_per_second / f64::from(worker_count)) as u64,
            phone_sent_bytes_per_session: session.from_phone as u64,
            internal_bytes_per_update: internal_bytes as u64,
            egress_bytes_per_update: update_egress_bytes as u64,
            egress_bytes_per_refresh: refresh_egress_bytes as u64,
            egress_bytes_per_day: egress_bytes.iter().sum::<f64>() as u64,
            daily_cost: DailyCost { machines, disks, update_egress, recommendation_egress, total },
        })
    }

    /// Returns the traffic of a session, and of a refresh that also downloads the public part of the index.
    fn count_traffic(&self, range_count: u16) -> Result<[Traffic; 2]> {
        let catalog = Catalog::new(self.parameters.catalog_rows, [0; _])?;
        let page_catalog = Catalog::new(IndexShape::new(catalog.row_count()).page_count, [0; _])?;
        let [fetch, upload] = [RequestKind::Fetch, RequestKind::Upload].map(|kind| Request::get_length(&catalog, kind));
        // An upload omits the levels that it shares with its fetch, and a compact one has none.
        let (upload, omitted) = match self.has_compact_keys {
            true => (upload - catalog.update_public_bytes() + catalog.count_compact_public_bytes(), 0),
            false => (upload, catalog.locate_shared_levels().len()),
        };
        let stored = upload - catalog.update_secret_bytes(duet_dpf::Party::Leader);
        let page_fetch = Request::get_length(&page_catalog, RequestKind::PageFetch);
        let [fetch, upload, omitted, stored, page_fetch, answer] =
            [fetch, upload, omitted, stored, page_fetch, catalog.fetch_answer_bytes()].map(|bytes| bytes as f64);
        let gram = if self.parameters.learning.rule == Rule::Ranking { GRAM_BYTES } else { 0.0 };
        let (other_range_count, answers) = (f64::from(range_count - 1), (1 + PLANE_COUNT) as f64 * answer);
        let session = Traffic {
            from_phone: fetch + upload - omitted,
            to_phone: answer + gram,
            between_operators: fetch + stored - omitted + answer,
            internal: upload + other_range_count * (stored + fetch + answer),
            stored,
        };
        let refresh = Traffic {
            from_phone: fetch + page_fetch,
            to_phone: answers + gram + PublicIndex::MAX_SIZE_BYTES as f64,
            between_operators: fetch + page_fetch + answers,
            internal: other_range_count * (fetch + page_fetch + answer)
                + (answers - answer) * other_range_count.min(1.0),
            stored: 0.0,
        };
        Ok([session, refresh])
    }

    /// Returns the size of one copy of the retained models, and of the serving shards of two.
    fn count_model_bytes(&self) -> f64 {
        let (retention, row_count) = (RetentionPolicy::default(), f64::from(self.parameters.catalog_rows));
        let session_rows = if self.has_compact_keys { duet_dpf::MAX_COMPACT_ROWS as f64 } else { SESSION_ROW_COUNT };
        let has_deltas = self.parameters.catalog_rows >= Policy::new(1).min_rows_for_deltas;
        let count_models = |session_count: f64| match estimate_changed_share(row_count, session_count * session_rows) {
            share if has_deltas && share <= 0.5 => share * DELTA_ROW_RATIO,
            _ => 1.0,
        };
        let model_count = 1.0
            + retention.retained_models as f64 * count_models(self.parameters.max_round_size.into())
            + f64::from(retention.retained_hourly_models) * count_models(self.sessions_per_day / 24.0)
            + f64::from(retention.retained_daily_models) * count_models(self.sessions_per_day);
        row_count * (model_count * ROW_BYTES as f64 + 2.0 * SERVING_ROW_BYTES as f64)
    }

    fn count_list_bytes(&self) -> f64 {
        let retention = RetentionPolicy::default();
        let upload_count = (f64::from(retention.retained_list_days) * self.sessions_per_day)
            .max(retention.retained_lists as f64 * f64::from(self.parameters.max_round_size));
        upload_count * size_of::<UploadId>() as f64
    }
}

/// Returns the expected share of `row_count` rows that are among `draw_count` draws by popularity.
fn estimate_changed_share(row_count: f64, draw_count: f64) -> f64 {
    const STEP_COUNT: u32 = 1000;
    let compute_share = |step: u32| {
        let quantile = (f64::from(step) + 0.5) / f64::from(STEP_COUNT);
        let probability = (1.0 - ZIPF_EXPONENT) * quantile.powf(-ZIPF_EXPONENT) / row_count;
        1.0 - (-draw_count * probability).exp()
    };
    (0..STEP_COUNT).map(compute_share).sum::<f64>() / f64::from(STEP_COUNT)
}
