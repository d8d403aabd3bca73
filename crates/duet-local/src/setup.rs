//! Creates or reopens the directory of a local cluster.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use duet_config::{
    CONFIG_VERSION, Config, IssuerPair, Operator, PARTIES, Paths, TokenIssuer, files, find_difference, get_party_name,
};
use duet_protocol::{Deployment, Party};
use serde::{Deserialize, Serialize};

use crate::node::AddressBlock;
use crate::{LocalOptions, Node, NodeRole};

const LAYOUT_VERSION: u32 = 1;
pub(crate) const DEPLOYMENT_FILE: &str = "deployment.json";
/// The nodes of a launcher that was just killed hold the lock until the kernel has freed their memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The contents of a cluster's directory.
pub(crate) struct Setup {
    /// An exclusive lock on the directory.
    pub lock: File,
    pub nodes: Vec<Node>,
    pub token_issuers: IssuerPair,
    /// Indexed by party.
    pub operators: [Operator; 2],
    pub deployment: Deployment,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Layout {
    format_version: u32,
    addresses: AddressBlock,
}

impl Setup {
    pub(crate) fn open(options: &LocalOptions) -> Result<Self> {
        options.validate()?;
        let directory = &options.directory;
        let lock = lock_directory(directory).with_context(|| format!("cannot use {}", directory.display()))?;
        check_fixed_options(options)?;
        let layout_path = directory.join("layout.json");
        let is_new = !layout_path.exists();
        let addresses = if is_new { AddressBlock::allocate(options) } else { read_addresses(&layout_path) }?;
        let nodes = addresses.list_nodes(options);
        let initialize = |party| initialize_operator(party, options, &nodes);
        let (leader, helper) = (initialize(Party::Leader)?, initialize(Party::Helper)?);
        if is_new {
            // The configuration has fixed the size of the groups. No node starts before the layout file exists, so that
            // file also records that they are initialized.
            initialize_groups(&nodes)?;
            files::write_json(&layout_path, &Layout { format_version: LAYOUT_VERSION, addresses })?;
        }
        helper.join(files::read_json(&leader.get_profile_path())?)?;
        let deployment = leader.join(files::read_json(&helper.get_profile_path())?)?;
        files::write_json(&directory.join(DEPLOYMENT_FILE), &deployment)?;
        let [leader_path, helper_path] = PARTIES.map(|party| get_token_issuer_path(options, party));
        let token_issuers = IssuerPair::load(&leader_path, &helper_path)?;
        Ok(Self { lock, nodes, token_issuers, operators: [leader, helper], deployment })
    }
}

pub(crate) fn get_config_path(directory: &Path, party: Party) -> PathBuf {
    directory.join(get_party_name(party)).join("duet.toml")
}

pub(crate) fn get_token_issuer_path(options: &LocalOptions, party: Party) -> PathBuf {
    let is_separate = party == Party::Helper && !options.shares_token_issuer;
    options.directory.join(if is_separate { "helper-token-issuer.key" } else { "token-issuer.key" })
}

fn lock_directory(directory: &Path) -> Result<File> {
    fs::create_dir_all(directory.join("logs"))?;
    let lock = File::options().read(true).append(true).create(true).open(directory.join("lock"))?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(LOCK_POLL_INTERVAL),
            Err(TryLockError::WouldBlock) => bail!("another cluster is running in it"),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
    }
}

fn check_fixed_options(options: &LocalOptions) -> Result<()> {
    let mut existing = options.clone();
    existing.load_existing()?;
    let (expected, actual) = (existing.coordinators_per_operator, options.coordinators_per_operator);
    let difference = find_difference(&existing.parameters, &options.parameters).or_else(|| {
        (actual != expected).then(|| format!("coordinators_per_operator is {actual}, expected {expected}"))
    });
    if let Some(difference) = difference {
        bail!("{difference}: it cannot change for the cluster in {}", options.directory.display());
    }
    // A worker that is not started keeps its files, so fewer than `copy_count` may leave at once.
    let min_worker_count = existing.workers_per_operator + 1 - existing.get_policy().copy_count;
    ensure!(
        options.workers_per_operator >= min_worker_count,
        "workers_per_operator is {}, expected at least {min_worker_count}: the removed workers can hold every copy of a \
         file. Lower it by one at each start, once `duet status` shows no file that lacks copies",
        options.workers_per_operator
    );
    Ok(())
}

fn read_addresses(path: &Path) -> Result<AddressBlock> {
    let layout: Layout = files::read_json(path)?;
    files::check_format_version(layout.format_version, LAYOUT_VERSION).with_context(|| path.display().to_string())?;
    Ok(layout.addresses)
}

/// Skips the stores of an interrupted setup.
fn initialize_groups(nodes: &[Node]) -> Result<()> {
    let coordinators = nodes.iter().filter(|node| node.id.role == NodeRole::Coordinator);
    coordinators.filter(|node| !duet_consensus::is_initialized(&node.data_directory)).try_for_each(|node| {
        duet_consensus::initialize_group(&duet_consensus::Options {
            directory: node.data_directory.clone(),
            address: node.rpc.advertised.to_string(),
            addresses: list_coordinator_addresses(node.id.party, nodes),
        })
    })
}

fn list_coordinator_addresses(party: Party, nodes: &[Node]) -> Vec<String> {
    let coordinators = nodes.iter().filter(|node| (node.id.party, node.id.role) == (party, NodeRole::Coordinator));
    coordinators.map(|node| node.rpc.advertised.to_string()).collect()
}

fn initialize_operator(party: Party, options: &LocalOptions, nodes: &[Node]) -> Result<Operator> {
    let key_path = get_token_issuer_path(options, party);
    let issuer = if key_path.exists() { TokenIssuer::load(&key_path) } else { TokenIssuer::generate(&key_path) }?;
    let (path, mut policy) = (get_config_path(&options.directory, party), options.get_policy());
    if path.exists() {
        // The upgrade of a directory from an earlier release reads them.
        policy = policy.with_retention_of(&Operator::open(&path)?.get_config().policy);
    }
    let config = Config {
        format_version: CONFIG_VERSION,
        party,
        coordinators: list_coordinator_addresses(party, nodes),
        endpoints: nodes.iter().filter(|node| node.id.party == party).filter_map(Node::get_url).collect(),
        token_issuers: vec![issuer.get_public_key().into()],
        allow_unsafe_settings: true,
        parameters: options.parameters.clone(),
        policy,
        paths: Paths::default(),
    };
    config.save(&path)?;
    let operator = Operator::open(&path)?;
    operator.initialize()?;
    Ok(operator)
}

#[cfg(test)]
pub(crate) mod tests {
    use duet_protocol::Parameters;

    use super::*;

    pub(crate) fn build_options(directory: &Path) -> LocalOptions {
        let parameters = Parameters { seed: u64::MAX, ..Parameters::new(100, 1, 10) };
        LocalOptions::new("duet", directory, parameters)
    }

    #[test]
    fn a_setup_that_was_interrupted_before_the_layout_file_continues() {
        let directory = tempfile::tempdir().unwrap();
        let options = build_options(directory.path());
        initialize_groups(&AddressBlock::allocate(&options).unwrap().list_nodes(&options)[..2]).unwrap();
        let nodes = Setup::open(&options).unwrap().nodes;
        assert_eq!(nodes.iter().filter(|node| duet_consensus::is_initialized(&node.data_directory)).count(), 6);
    }

    #[test]
    fn an_interrupted_setup_refuses_another_coordinator_count_and_continues_with_its_own() {
        let directory = tempfile::tempdir().unwrap();
        let options = build_options(directory.path());
        // A file in place of a data directory ends the setup after the first stores.
        let blocked_path = directory.path().join("data/helper.coordinator.0");
        fs::create_dir(directory.path().join("data")).unwrap();
        fs::write(&blocked_path, "").unwrap();
        assert!(Setup::open(&options).is_err());
        assert!(duet_consensus::is_initialized(&directory.path().join("data/leader.coordinator.0")));
        fs::remove_file(blocked_path).unwrap();
        let error = Setup::open(&LocalOptions { coordinators_per_operator: 1, ..options.clone() }).err().unwrap();
        assert!(format!("{error:#}").contains("coordinators_per_operator is 1, expected 3"), "{error:#}");
        Setup::open(&options).unwrap();
    }

    #[test]
    fn a_reopened_directory_cannot_lose_copy_count_workers_at_once() {
        let directory = tempfile::tempdir().unwrap();
        let open_setup = |workers_per_operator| {
            Setup::open(&LocalOptions { workers_per_operator, ..build_options(directory.path()) }).map(drop)
        };
        open_setup(4).unwrap();
        let error = open_setup(2).unwrap_err().to_string();
        assert!(error.contains("workers_per_operator is 2, expected at least 3"), "{error}");
        for worker_count in [3, 2, 1] {
            open_setup(worker_count).unwrap();
        }
    }

    #[test]
    fn a_reopened_directory_keeps_its_keys_and_addresses() {
        let directory = tempfile::tempdir().unwrap();
        let mut options = build_options(directory.path());
        let first = Setup::open(&options).unwrap().deployment;
        options.workers_per_operator += 1;
        let second = Setup::open(&options).unwrap().deployment;
        assert_eq!(first.get_id(), second.get_id());
        assert_eq!(first.get_profile(Party::Helper).endpoints, second.get_profile(Party::Helper).endpoints[..3]);

        options.parameters.catalog_rows += 1;
        assert!(Setup::open(&options).err().unwrap().to_string().contains("cannot change"));
        assert!(options.load_existing().unwrap());
        assert_eq!((options.parameters.catalog_rows, options.workers_per_operator), (100, 4));
    }
}
