//! An operator's state in words. `duet status` and the status page show the same summary.

mod changes;
mod page;
mod quality;
mod text;

use duet_config::get_party_name;
use duet_control::{EndpointState, WorkerShortage, WorkerState, WorkerStatus};
use duet_model::QualityTrend;
use duet_protocol::{Party, Version};
use duet_server::api::{LedgerStatus, PeerSummary};
use duet_server::{ClusterStatus, CoordinatorStatus};

pub use self::changes::list_change_facts;
pub use self::quality::describe_hit_rate;

/// What an administrator reads about one operator.
pub struct Summary {
    title: String,
    /// Why uploads are not accepted, if they are not.
    problem: Option<String>,
    /// The uploads in the open round, and the size at which it is sealed.
    round_progress: Option<(u32, u32)>,
    facts: Vec<(&'static str, String)>,
    quality_trend: QualityTrend,
    tables: Vec<Table>,
}

struct Table {
    title: &'static str,
    columns: &'static [&'static str],
    rows: Vec<Vec<String>>,
}

impl Summary {
    /// Describes the `status` of `party`.
    pub fn new(party: Party, status: &ClusterStatus) -> Self {
        let ledger = status.ledger.as_ref();
        let coordinators = Table {
            title: "Coordinators",
            columns: &["Address", "Role", "Term", "Log index", "Problem"],
            rows: status.coordinators.iter().map(|coordinator| describe_coordinator(coordinator, ledger)).collect(),
        };
        let workers = ledger.map(|ledger| Table {
            title: "Workers",
            columns: &[
                "Address",
                "Zone",
                "State",
                "Role",
                "Range",
                "CPU",
                "Version",
                "Queued uploads",
                "Capacity (uploads/s)",
                "Connections",
                "Problem",
            ],
            rows: list_workers(ledger),
        });
        let handshake_problems =
            status.handshake_problems.iter().chain(ledger.into_iter().flat_map(|ledger| &ledger.handshake_problems));
        let handshake_facts = handshake_problems.map(|problem| ("Failed handshake", problem.clone()));
        let describe_loss = |lost| format!("{lost}; start every worker whose disk is left, or else run `duet abandon`");
        let loss_fact = status.lost_data.as_ref().map(|lost| ("Lost at both operators", describe_loss(lost)));
        Self {
            title: format!("Duet {}", get_party_name(party)),
            problem: ledger.map_or_else(|| Some(explain_missing_primary(status)), |ledger| ledger.refusal.clone()),
            round_progress: ledger.map(|ledger| (ledger.open_upload_count, ledger.round_size)),
            facts: ledger.into_iter().flat_map(list_facts).chain(loss_fact).chain(handshake_facts).collect(),
            quality_trend: ledger.map(|ledger| ledger.quality_trend.clone()).unwrap_or_default(),
            tables: [coordinators].into_iter().chain(workers).collect(),
        }
    }

    fn describe_state(&self) -> String {
        self.problem.as_ref().map_or("Accepting uploads".into(), |problem| format!("Refusing uploads: {problem}"))
    }
}

/// Says why `status` has no ledger, and what to do about it if a coordinator knows.
pub fn explain_missing_primary(status: &ClusterStatus) -> String {
    let mut replicas = status.coordinators.iter().filter_map(|coordinator| coordinator.replica.as_ref()).peekable();
    if replicas.peek().is_none() {
        return status.handshake_problems.first().map_or("no coordinator answers", String::as_str).into();
    }
    let problem = replicas.find_map(|replica| replica.problem.as_ref());
    problem.map_or("there is no primary".into(), |problem| format!("there is no primary ({problem})"))
}

fn list_facts(ledger: &LedgerStatus) -> Vec<(&'static str, String)> {
    let LedgerStatus { open_round, open_upload_count, round_size, published_upload_count, progress, .. } = ledger;
    let version = describe_version(ledger.published_version);
    let mut facts = vec![
        ("Published version", format!("{version}, with {published_upload_count} uploads")),
        ("Catalog", format!("{} rows, {} unassigned", ledger.geometry.row_count, ledger.unassigned_row_count)),
        ("Open round", format!("{open_round}, with {open_upload_count} of {round_size} uploads")),
        ("Minimum round size", format!("{} uploads", ledger.min_round_size)),
        ("Rounds per epoch", describe_epoch(ledger.rounds_per_epoch, ledger.observed_rounds_per_epoch)),
        ("Hit rate", quality::describe_quality(ledger)),
        ("Throughput", format!("{:.1} uploads/s", ledger.uploads_per_second)),
        ("Awaiting evaluation", format!("{} uploads", progress.backlog_upload_count)),
        ("Lacking copies", format!("{} files", progress.underreplicated_blob_count)),
        ("Other operator", ledger.peer.as_ref().map_or("unreachable".into(), describe_peer)),
    ];
    if progress.unavailable_blob_count > 0 {
        facts.push((
            "Unavailable",
            format!("{} of those files are on no running worker", progress.unavailable_blob_count),
        ));
    }
    facts.extend(list_change_facts(ledger));
    let endpoint_state = ledger.workers.iter().map(|worker| worker.load.endpoint_state).max();
    if endpoint_state.is_some_and(|state| state != EndpointState::ThisWorker) {
        facts.push(("Endpoints", "none is a running worker's URL, and no request has arrived through one".into()));
    }
    if progress.has_disagreement {
        facts.push(("Next version", "waiting, because no two computations of it agree".into()));
    }
    facts
}

/// `DuetRoundsPerEpochWrong` has the same limits.
fn describe_epoch(configured: u32, observed: Option<f64>) -> String {
    let Some(observed) = observed else { return format!("{configured}, not measured yet") };
    let warning = match observed / f64::from(configured) {
        ratio if ratio > 2.0 => "; too low a value weakens privacy, so raise it with `duet parameters`",
        ratio if ratio < 0.5 => "; too high a value slows learning, so lower it with `duet parameters`",
        _ => "",
    };
    format!("{configured}, observed {observed:.0}{warning}")
}

fn describe_peer(peer: &PeerSummary) -> String {
    let state = match peer.worker_shortage {
        _ if peer.is_paused => "paused",
        Some(WorkerShortage::DisksFull) => "disks full",
        Some(WorkerShortage::TooFew) | None => "reachable",
    };
    format!("{state}, {} workers, version {}", peer.worker_count, describe_version(peer.loaded_version))
}

fn describe_coordinator(
    CoordinatorStatus { address, replica, error }: &CoordinatorStatus,
    ledger: Option<&LedgerStatus>,
) -> Vec<String> {
    let Some(replica) = replica else {
        return vec![
            address.clone(),
            "unreachable".into(),
            String::new(),
            String::new(),
            error.clone().unwrap_or_default(),
        ];
    };
    let impairments = ledger.and_then(|ledger| ledger.impairments.get(address)).into_iter().flatten();
    let problems = replica.problem.iter().map(ToString::to_string).chain(impairments.map(ToString::to_string));
    vec![
        address.clone(),
        format!("{:?}", replica.role).to_lowercase(),
        replica.term.to_string(),
        replica.applied_index.to_string(),
        problems.collect::<Vec<_>>().join("; "),
    ]
}

fn list_workers(ledger: &LedgerStatus) -> Vec<Vec<String>> {
    let is_stopped = |address: &&String| ledger.workers.iter().all(|worker| worker.info.address != **address);
    let stopped = ledger.draining_addresses.iter().filter(is_stopped);
    let stopped = stopped.map(|address| vec![address.clone(), String::new(), "stopped".into()]);
    let mut rows: Vec<_> = ledger.workers.iter().map(describe_worker).chain(stopped).collect();
    rows.sort();
    rows
}

fn describe_worker(worker: &WorkerStatus) -> Vec<String> {
    let state = match worker {
        WorkerStatus { is_drained: true, .. } => "drained",
        WorkerStatus { is_draining: true, .. } => "draining",
        WorkerStatus { state: WorkerState::Cordoned(_), .. } => "cordoned",
        _ if !worker.load.has_space => "disk full",
        _ => "active",
    };
    vec![
        worker.info.address.clone(),
        worker.info.zone.clone(),
        state.into(),
        format!("{:?}", worker.role).to_lowercase(),
        worker.range.to_string(),
        format!("{}%", worker.load.utilization_percent),
        describe_version(worker.load.loaded_version),
        worker.queued_upload_count.to_string(),
        worker.load.uploads_per_second.to_string(),
        worker.load.connection_count.to_string(),
        match (worker.state.get_fault(), worker.deferred_fault) {
            (Some(fault), _) => fault.to_string(),
            (None, Some(fault)) => format!("{fault}, but copy_count needs it; start another worker"),
            (None, None) if worker.load.is_certificate_expired => "its certificate has expired".into(),
            (None, None) => String::new(),
        },
    ]
}

fn describe_version(version: Option<Version>) -> String {
    version.map_or("none".into(), |version| version.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_that_differs_more_than_twofold_has_a_warning() {
        assert_eq!(describe_epoch(200, Some(100.0)), "200, observed 100");
        assert_eq!(describe_epoch(200, Some(400.0)), "200, observed 400");
        assert!(describe_epoch(200, Some(99.0)).contains("lower it"));
        assert!(describe_epoch(200, Some(401.0)).contains("raise it"));
    }

    #[test]
    fn text_from_other_nodes_is_escaped() {
        let error = Some("<script>\u{1b}[2J".into());
        let coordinators = vec![CoordinatorStatus { address: "a:1".into(), replica: None, error }];
        let summary = Summary::new(
            Party::Helper,
            &ClusterStatus { coordinators, ledger: None, handshake_problems: Vec::new(), lost_data: None },
        );
        let (page, text) = (summary.render_page(), summary.to_string());
        assert!(page.contains("&lt;script&gt;") && !page.contains("<script>"));
        assert!(text.contains("<script>") && !text.contains('\u{1b}'));
        assert!(text.starts_with("Duet helper\nRefusing uploads: no coordinator answers\n"));
    }
}
