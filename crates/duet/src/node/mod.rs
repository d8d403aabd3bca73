//! What `duet worker` and `duet coordinator` share: their options, their log and their monitoring server.

mod log_queue;
mod logging;
mod monitoring;
mod resources;
mod signals;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use duet_config::{Operator, get_party_name, split_address};
use duet_server::{Admin, Monitor, NodeOptions};
use duet_transport::{Client, Role, choose_listen_address};

use self::logging::{FLUSH_TIMEOUT, LogArguments};
pub use self::resources::measure_resources;
use crate::operator::ConfigArgument;
use crate::runtime;

/// The longest time that a node takes to end its work after SIGTERM. It is the limit of a request on a fast link.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// The options that tell one node from the others of its operator.
#[derive(clap::Args)]
pub struct IdentityArguments {
    #[command(flatten)]
    pub config: ConfigArgument,
    /// The address at which the nodes of both operators reach this node
    #[arg(long, env = "DUET_ADDRESS", value_name = "HOST:PORT", value_parser = parse_address)]
    pub address: String,
    /// This node's own directory
    #[arg(long, env = "DUET_DATA_DIR", value_name = "DIR")]
    pub data_dir: PathBuf,
}

impl IdentityArguments {
    /// Binds the directory to this coordinator, and returns it with the coordinator's Raft group.
    pub fn bind_replica_directory(&self) -> Result<duet_consensus::Options> {
        let operator = self.config.open()?;
        let (config, deployment) = (operator.get_config(), operator.load_deployment()?);
        let (policy, secret) = (config.policy.build_policy(), operator.load_secret(&deployment)?);
        duet_server::bind_coordinator_directory(&self.data_dir, &deployment, config.party, &policy, &secret)?;
        Ok(duet_consensus::Options {
            directory: self.data_dir.clone(),
            address: self.address.clone(),
            addresses: config.coordinators.clone(),
        })
    }
}

/// The options of every server.
#[derive(clap::Args)]
pub struct NodeArguments {
    #[command(flatten)]
    pub identity: IdentityArguments,
    /// The socket for other nodes, with mutual TLS [default: every interface, on the IP version and the port of --address]
    #[arg(long, env = "DUET_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The socket for metrics, health checks and the status page, with plain HTTP and no authentication
    #[arg(long, env = "DUET_MONITOR_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:7490")]
    monitor_listen: SocketAddr,
    /// The source address of outgoing connections
    #[arg(long, env = "DUET_SOURCE_ADDRESS", value_name = "IP")]
    source_address: Option<IpAddr>,
    #[command(flatten)]
    log: LogArguments,
}

impl NodeArguments {
    /// Runs `serve` on as many I/O threads as `count_threads` returns, until it fails or SIGTERM or SIGINT arrives.
    pub fn run(
        &self,
        role: Role,
        count_threads: impl FnOnce(&NodeOptions) -> usize,
        serve: impl AsyncFnOnce(&Operator, NodeOptions, Monitor) -> Result<()>,
    ) -> Result<()> {
        let log = self.log.install()?;
        let result = self.run_server(role, count_threads, serve);
        match &result {
            Ok(()) => tracing::info!("stopped"),
            Err(error) => tracing::error!(error = format!("{error:#}"), "failed"),
        }
        log.wait_until_written(FLUSH_TIMEOUT);
        if result.is_err() {
            // The caller prints the error, which blocks if the log is not being read. The node must end to be restarted.
            std::thread::spawn(|| {
                std::thread::sleep(FLUSH_TIMEOUT);
                std::process::exit(1)
            });
        }
        result
    }

    fn run_server(
        &self,
        role: Role,
        count_threads: impl FnOnce(&NodeOptions) -> usize,
        serve: impl AsyncFnOnce(&Operator, NodeOptions, Monitor) -> Result<()>,
    ) -> Result<()> {
        let operator = self.identity.config.open()?;
        let options = self.load_options(&operator, role)?;
        let (thread_count, monitor) = (count_threads(&options), Monitor::default());
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            party = get_party_name(options.party),
            ?role,
            address = options.address,
            deployment = %options.deployment.get_id(),
            "starting"
        );
        if operator.get_config().allow_unsafe_settings {
            tracing::warn!("allow_unsafe_settings is on; use this deployment for development only");
        }
        let stop_signal = options.stop_signal.clone();
        let shutdown = async {
            _ = stop_signal.set(());
            tokio::time::sleep(STOP_TIMEOUT).await;
        };
        let run = async {
            signals::ignore_stray_signals()?;
            let listener = duet_transport::bind_listener(self.monitor_listen)?;
            let client = Client::new(options.tls.clone(), options.source_address);
            let admin = Admin::new(client, options.deployment.clone(), options.party);
            // The port closes at the signal, so that a load balancer sends no more phones.
            let serve_monitoring = monitoring::serve(listener, monitor.clone(), admin, options.party);
            let serve_monitoring = async {
                tokio::select! {
                    result = serve_monitoring => Some(result),
                    _ = stop_signal.wait() => None,
                }
            };
            tokio::select! {
                Some(result) = serve_monitoring => result,
                result = monitoring::watch_credential(options.tls.clone(), monitor.clone()) => result,
                result = serve(&operator, options, monitor) => result,
            }
        };
        runtime::run_with_shutdown(thread_count, run, shutdown).map(drop)
    }

    fn load_options(&self, operator: &Operator, role: Role) -> Result<NodeOptions> {
        let deployment = operator.load_deployment()?;
        let (_, port) = split_address(&self.identity.address)?;
        Ok(NodeOptions {
            party: operator.get_config().party,
            tls: operator.load_tls(&deployment, role)?,
            deployment,
            data_directory: self.identity.data_dir.clone(),
            listen: self.listen.unwrap_or_else(|| choose_listen_address(&self.identity.address, port)),
            address: self.identity.address.clone(),
            source_address: self.source_address,
            stop_signal: Default::default(),
        })
    }
}

fn parse_address(address: &str) -> Result<String> {
    split_address(address).map(|_| address.to_owned())
}
