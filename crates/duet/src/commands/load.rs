//! `duet load`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use duet_config::files::read_json;
use duet_config::{IssuerPair, Operator};
use duet_protocol::Round;
use duet_sim::{LoadOptions, LoadTarget, OneSidedSender, Operators, Scenario, Shard};

use crate::runtime;

/// Run a scenario's phones, or one machine's share of them, against an existing cluster
///
/// The scenario's cluster and faults are not used. Several shards each run until the scenario's rounds are sealed, and
/// leave one short round open. The record is written even if the load fails or times out. Pass the records of all
/// machines to `duet check`.
#[derive(clap::Args)]
#[command(after_help = "Example:
  duet load scenario.toml --deployment deployment.json --token-issuer token-issuer.key \\
    --shard 3/20 --output load-3.record")]
pub struct Arguments {
    /// The scenario file, the same on every machine
    scenario: PathBuf,
    /// The cluster's deployment file
    #[arg(long, value_name = "FILE")]
    deployment: PathBuf,
    /// The private key of the leader's token issuer
    #[arg(long, value_name = "FILE")]
    token_issuer: PathBuf,
    /// The private key of the helper's token issuer [default: that of --token-issuer]
    #[arg(long, value_name = "FILE")]
    helper_token_issuer: Option<PathBuf>,
    /// Receives the record
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Also write the whole history and the plaintext updates, about 50 KB a session, to this directory
    #[arg(long, value_name = "DIR", requires = "leader_config")]
    record: Option<PathBuf>,
    /// This machine's share of the concurrency and the arrival rate
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    shard: Shard,
    /// The round that is open when the load starts
    #[arg(long, value_name = "ROUND", default_value_t = 0)]
    first_round: u32,
    /// Generate the keys of this many sessions before the start. Each saves about 2 ms in the run, and takes 0.25 MB
    #[arg(long, value_name = "SESSIONS", default_value_t = 0, conflicts_with = "record")]
    pregenerate: u32,
    /// Start the first session at this Unix time, so that all machines start together [default: at once]
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
    /// Cancel the remaining sessions and fail this long after the start
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_seconds: u32,
    /// After the last ack, wait at most this long to see the last full round published
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    publication_timeout_seconds: u32,
    /// The leader's configuration file, needed only for one-sided uploads and --record
    #[arg(long, value_name = "FILE", requires = "helper_config")]
    leader_config: Option<PathBuf>,
    /// The helper's configuration file, needed only for one-sided uploads and --record
    #[arg(long, value_name = "FILE", requires = "leader_config")]
    helper_config: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let scenario = Scenario::load(&arguments.scenario)?;
    let open = |(leader, helper): (PathBuf, PathBuf)| anyhow::Ok((Operator::open(&leader)?, Operator::open(&helper)?));
    let configs = arguments.leader_config.zip(arguments.helper_config).map(open).transpose()?;
    let operators = configs.as_ref().map(|(leader, helper)| Operators::connect(leader, helper)).transpose()?;
    let connect_sender = |(leader, helper): &_| OneSidedSender::connect(leader, helper, arguments.shard);
    let helper_issuer_path = arguments.helper_token_issuer.as_ref().unwrap_or(&arguments.token_issuer);
    let target = LoadTarget {
        deployment: read_json(&arguments.deployment)?,
        token_issuer: IssuerPair::load(&arguments.token_issuer, helper_issuer_path)?,
        one_sided_sender: configs.as_ref().map(connect_sender).transpose()?,
        first_round: Round(arguments.first_round.into()),
    };
    let options = LoadOptions {
        shard: arguments.shard,
        record_path: arguments.output,
        history_directory: arguments.record,
        pregenerated_session_count: arguments.pregenerate,
        start_time: SystemTime::UNIX_EPOCH + Duration::from_secs(arguments.start_at.unwrap_or(0).into()),
        timeout: Duration::from_secs(arguments.timeout_seconds.into()),
        publication_timeout: Duration::from_secs(arguments.publication_timeout_seconds.into()),
    };
    let acked_count = runtime::block_on(duet_sim::run_load(&scenario, target, operators.as_ref(), &options))?;
    println!("{acked_count} uploads were acked. The record is {}.", options.record_path.display());
    Ok(())
}
