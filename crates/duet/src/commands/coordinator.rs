//! `duet coordinator`.

use anyhow::Result;
use duet_transport::Role;

use crate::node::NodeArguments;
use crate::runtime;

/// The ledger is one state machine, so more threads would only serve TLS.
const MAX_THREAD_COUNT: usize = 4;

/// Run one coordinator, which holds a replica of the ledger
///
/// --address must be one of the configuration's coordinators. A coordinator that has lost its disk starts with an
/// empty directory, without --initialize, and rejoins by itself.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  duet coordinator --address coordinator-0.leader.example:7400 --data-dir /var/lib/duet/coordinator --initialize
  duet coordinator --address coordinator-0.leader.example:7400 --data-dir /var/lib/duet/coordinator")]
pub struct Arguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Prepare the directory for a new deployment's first start, and exit. Run this once on every coordinator
    #[arg(long)]
    initialize: bool,
}

pub fn run(Arguments { node, initialize }: Arguments) -> Result<()> {
    if initialize {
        duet_consensus::initialize_group(&node.identity.bind_replica_directory()?)?;
        println!("Initialized {}. Start the coordinator without --initialize.", node.identity.data_dir.display());
        return Ok(());
    }
    let count_threads = |_: &_| runtime::count_cores().min(MAX_THREAD_COUNT);
    node.run(Role::Coordinator, count_threads, async |operator, options, monitor| {
        let secret = operator.load_secret(&options.deployment)?;
        let policy = operator.get_config().policy.build_policy();
        duet_server::run_coordinator(options, policy, secret, monitor).await
    })
}
