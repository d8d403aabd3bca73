//! `duet local`.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use duet_config::{PARTIES, files, get_party_name};
use duet_local::{LocalCluster, LocalOptions, NodeId, NodeRole};
use duet_model::{DEFAULT_MIN_ROUND_SIZE, Rule};
use duet_protocol::{Parameters, Party};

use crate::runtime;
use crate::training::Objective;

const DEFAULT_CATALOG_ROWS: u32 = 10_000;
const DEFAULT_ROUND_DEADLINE: Duration = Duration::from_secs(5);
/// The parameters cannot change later, so they leave room for any `--round-size` up to this production-sized round.
const MAX_ROUND_SIZE: u32 = 200_000;
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Run both operators on this machine until Ctrl-C, for development
///
/// Started again on the same directory, the cluster carries on, and an omitted option keeps its value. The defaults
/// publish a round of a single upload, which gives no privacy.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  duet local\n  duet local --data-dir cluster --rows 200000 --round-size 1000 --workers 4"
)]
pub struct Arguments {
    /// Holds the keys, logs and data [default: a temporary directory, deleted at the end]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The number of rows in the catalog, fixed at the first start [default: 10000]
    #[arg(long)]
    rows: Option<u32>,
    /// The first rows, which have tracks. `duet catalog add` assigns the others. Fixed at the first start [default: all]
    #[arg(long, value_name = "ROWS")]
    assigned_rows: Option<u32>,
    /// An assigned row without a track, for the quality signal. Fixed at the first start [default: none]
    #[arg(long, value_name = "ROW")]
    quality_row: Option<u32>,
    /// No round has fewer uploads, fixed at the first start [default: 1]
    #[arg(long, value_name = "UPLOADS")]
    min_round_size: Option<u32>,
    /// A round is sealed at this size [default: 1000]
    #[arg(long, value_name = "UPLOADS")]
    round_size: Option<u32>,
    /// A smaller round is sealed after this time [default: 5000]
    #[arg(long, value_name = "MS")]
    round_deadline_ms: Option<u64>,
    /// The workers of each operator, at most one fewer than at the last start [default: 3]
    #[arg(long, value_name = "COUNT")]
    workers: Option<usize>,
    /// The coordinators of each operator, fixed at the first start [default: 3]
    #[arg(long, value_name = "COUNT")]
    coordinators: Option<usize>,
    /// The evaluation threads of each worker [default: an equal share of the cores]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// The latest model versions that stay on disk, fixed at the first start [default: 2]
    #[arg(long, value_name = "COUNT")]
    retained_models: Option<u64>,
    /// The rule that the phones run, fixed at the first start [default: ranking]
    #[arg(long, value_name = "NAME", conflicts_with = "app_supplied_rule")]
    objective: Option<Objective>,
    /// The app computes its own updates, so the plausibility guard is off. Fixed at the first start
    #[arg(long)]
    app_supplied_rule: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    match &arguments.data_dir {
        Some(directory) => run_cluster(arguments.build_options(directory)?),
        None => run_cluster(arguments.build_options(duet_local::TemporaryDirectory::create()?.path())?),
    }
}

impl Arguments {
    fn build_options(&self, directory: &Path) -> Result<LocalOptions> {
        let mut parameters = Parameters::new(DEFAULT_CATALOG_ROWS, 1, MAX_ROUND_SIZE);
        parameters.learning.rule = Rule::Ranking;
        let mut options = LocalOptions {
            round_size: DEFAULT_MIN_ROUND_SIZE.max(self.min_round_size.unwrap_or_default()),
            round_deadline: DEFAULT_ROUND_DEADLINE,
            worker_thread_count: self.threads.map_or(0, usize::from),
            shares_token_issuer: true,
            ..LocalOptions::new(std::env::current_exe()?, directory, parameters)
        };
        let is_existing = options.load_existing()?;
        set_if_given(&mut options.parameters.catalog_rows, self.rows);
        if !is_existing {
            options.parameters.set_default_sections();
        }
        set_if_given(&mut options.parameters.options.assigned_rows, self.assigned_rows.map(Some));
        set_if_given(&mut options.parameters.options.quality_row, self.quality_row.map(Some));
        set_if_given(&mut options.parameters.min_round_size, self.min_round_size);
        set_if_given(&mut options.parameters.options.retained_models, self.retained_models.map(Some));
        set_if_given(&mut options.round_size, self.round_size);
        set_if_given(&mut options.round_deadline, self.round_deadline_ms.map(Duration::from_millis));
        set_if_given(&mut options.workers_per_operator, self.workers);
        set_if_given(&mut options.coordinators_per_operator, self.coordinators);
        set_if_given(&mut options.parameters.learning.rule, self.objective.map(Rule::from));
        set_if_given(&mut options.parameters.learning.rule, self.app_supplied_rule.then_some(Rule::AppSupplied));
        Ok(options)
    }
}

fn set_if_given<T>(setting: &mut T, value: Option<T>) {
    if let Some(value) = value {
        *setting = value;
    }
}

fn run_cluster(options: LocalOptions) -> Result<()> {
    let supervise = async {
        let cluster = LocalCluster::create(options)?;
        cluster.start_all()?;
        cluster.wait_until_started().await?;
        print_summary(&cluster, &write_scrape_targets(&cluster)?)?;
        report_exits(&cluster).await
    };
    runtime::run_until_signal(1, supervise).map(drop)
}

/// Lists the nodes in the format of Prometheus's file-based service discovery, and returns the file's path.
fn write_scrape_targets(cluster: &LocalCluster) -> Result<PathBuf> {
    let groups = PARTIES.map(|party| {
        let nodes = cluster.list_nodes().iter().filter(|node| node.id.party == party);
        let targets: Vec<_> = nodes.map(|node| node.monitor).collect();
        serde_json::json!({"labels": {"job": format!("duet-{}", get_party_name(party))}, "targets": targets})
    });
    let path = cluster.get_deployment_path().with_file_name("targets.json");
    files::write_json(&path, &groups).map(|()| path)
}

fn print_summary(cluster: &LocalCluster, targets_path: &Path) -> Result<()> {
    let coordinator = cluster.get_node(NodeId { party: Party::Leader, role: NodeRole::Coordinator, index: 0 })?;
    println!("endpoint:      {}", cluster.get_deployment().get_profile(Party::Leader).endpoints[0]);
    println!("deployment:    {}", cluster.get_deployment_path().display());
    println!("token issuer:  {}", cluster.get_token_issuer_path(Party::Leader).display());
    println!("leader config: {}", cluster.get_config_path(Party::Leader).display());
    println!("helper config: {}", cluster.get_config_path(Party::Helper).display());
    println!("metrics:       {}", targets_path.display());
    println!("status page:   http://{}", coordinator.monitor);
    println!("Ready: {} nodes are running. Press Ctrl-C to stop them.", cluster.list_nodes().len());
    Ok(())
}

/// The cluster survives the loss of a node, so an exit is only a warning until no node is left.
async fn report_exits(cluster: &LocalCluster) -> Result<()> {
    let mut reported_count = 0;
    while reported_count < cluster.list_nodes().len() {
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        for (id, status) in cluster.find_exited_nodes()?.into_iter().skip(reported_count) {
            eprintln!("warning: {id} ended with {status}; see {}", cluster.get_node(id)?.log_file.display());
            reported_count += 1;
        }
    }
    cluster.check_nodes()
}
