//! A group under test, with the faults that can happen to it.

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use duet_consensus::{Options, Replica, ReplicaRole, ReplicaStatus, StateMachine, initialize_group};
use duet_transport::{Affiliation, Client, Role, Tls, bind_listener, generate_authority, issue_credential, serve_rpc};
use tempfile::TempDir;
use tokio::{sync::watch, task::JoinHandle, time::sleep};

use crate::proxy::Proxy;

/// Only a broken group reaches this limit.
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);
/// How long a test watches for something that must not happen: longer than an election and the restart rule's delay.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);
/// A snapshot about every 16 commands.
const COMPACTION_THRESHOLD_BYTES: usize = 64 << 10;

/// A list of numbers. Each command also replaces some padding, which sets the size of entries and snapshots.
#[derive(Default)]
pub struct History {
    pub values: Vec<u64>,
    pub padding: Vec<u8>,
}

impl StateMachine for History {
    type Command = (u64, Vec<u8>);
    /// The value's index in the list.
    type Output = usize;
    type Snapshot = (Vec<u64>, Vec<u8>);

    fn apply(&mut self, (value, padding): Self::Command) -> anyhow::Result<usize> {
        self.values.push(value);
        if !padding.is_empty() {
            self.padding = padding;
        }
        Ok(self.values.len() - 1)
    }

    fn take_snapshot(&self) -> Self::Snapshot {
        (self.values.clone(), self.padding.clone())
    }

    fn restore_snapshot(&mut self, (values, padding): Self::Snapshot) -> anyhow::Result<()> {
        *self = Self { values, padding };
        Ok(())
    }
}

pub struct Group {
    pub options: Vec<Options>,
    /// The index and value of every command that `commit` has seen succeed.
    pub committed: Vec<(usize, u64)>,
    next_value: u64,
    processes: Vec<Option<Process>>,
    listen_addresses: Vec<watch::Sender<Option<SocketAddr>>>,
    /// By destination.
    proxies: Vec<Proxy>,
    tls: Tls,
    root: TempDir,
}

struct Process {
    replica: Replica<History>,
    server: JoinHandle<anyhow::Result<()>>,
}

impl Group {
    /// Creates `member_count` stopped members with empty disks.
    pub async fn create(member_count: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        let (own, peer) = (generate_authority("own").unwrap(), generate_authority("peer").unwrap());
        let credential_path = root.path().join("credential.pem");
        let credential = issue_credential(&own, Role::Coordinator, &[], Duration::from_hours(1)).unwrap();
        fs::write(&credential_path, credential).unwrap();
        let affiliation = Affiliation::new("test", "own");
        let tls = Tls::load(&credential_path, &own.certificate_pem, &peer.certificate_pem, affiliation).unwrap();

        let listen_addresses: Vec<_> = (0..member_count).map(|_| watch::Sender::new(None)).collect();
        let starts = listen_addresses.iter().map(|address| Proxy::start(address.subscribe()));
        let proxies = futures::future::join_all(starts).await;
        let addresses: Vec<_> = proxies.iter().map(|proxy| proxy.address.clone()).collect();
        let create_options = |index: usize| Options {
            directory: root.path().join(format!("member-{index}")),
            address: addresses[index].clone(),
            addresses: addresses.clone(),
        };
        let options = (0..member_count).map(create_options).collect();
        let processes = (0..member_count).map(|_| None).collect();
        Self { options, committed: Vec::new(), next_value: 0, processes, listen_addresses, proxies, tls, root }
    }

    /// Starts a new group and commits a few commands on all members.
    pub async fn launch(member_count: usize) -> Self {
        let mut group = Self::create(member_count).await;
        for index in 0..member_count {
            initialize_group(&group.options[index]).unwrap();
            group.start(index).await;
        }
        group.commit(3).await;
        group.wait_for_agreement().await;
        group
    }

    /// Adds a stopped process with a new address and a copy of the disk of the stopped member `index`. Returns its index in
    /// `options`. No other process has that address in its list.
    pub async fn copy_to_new_address(&mut self, index: usize) -> usize {
        let listen_address = watch::Sender::new(None);
        let proxy = Proxy::start(listen_address.subscribe()).await;
        let mut addresses = self.options[index].addresses.clone();
        addresses[index].clone_from(&proxy.address);
        self.options.push(Options { directory: self.back_up(index), address: proxy.address.clone(), addresses });
        self.processes.push(None);
        self.listen_addresses.push(listen_address);
        self.proxies.push(proxy);
        self.options.len() - 1
    }

    pub async fn try_start(&mut self, index: usize) -> anyhow::Result<()> {
        let (options, client) =
            (self.options[index].clone(), Client::new(self.tls.clone(), Some(get_source_address(index))));
        let (replica, router) =
            Replica::start_with_compaction_threshold(options, client, History::default(), COMPACTION_THRESHOLD_BYTES)
                .await?;
        let listener = bind_listener("127.0.0.1:0".parse()?)?;
        self.listen_addresses[index].send_replace(Some(listener.local_addr()?));
        let server = tokio::spawn(serve_rpc(listener, self.tls.clone(), router));
        self.processes[index] = Some(Process { replica, server });
        Ok(())
    }

    pub async fn start(&mut self, index: usize) {
        self.try_start(index).await.unwrap();
    }

    pub async fn stop(&mut self, index: usize) {
        let Process { replica, server } = self.processes[index].take().unwrap();
        self.listen_addresses[index].send_replace(None);
        server.abort();
        replica.shutdown().await;
        if let Some(failure) = futures::FutureExt::now_or_never(tokio::task::unconstrained(replica.wait_for_failure()))
        {
            panic!("member {index}: {failure:#}");
        }
    }

    pub async fn restart(&mut self, index: usize) {
        self.stop(index).await;
        self.start(index).await;
    }

    /// Stops a member and empties its disk.
    pub async fn wipe(&mut self, index: usize) {
        self.stop(index).await;
        fs::remove_dir_all(&self.options[index].directory).unwrap();
    }

    /// Copies the disk of a stopped member.
    pub fn back_up(&self, index: usize) -> PathBuf {
        let backup = tempfile::tempdir_in(&self.root).unwrap().keep();
        copy_directory(&self.options[index].directory, &backup);
        backup
    }

    /// Replaces the disk of a stopped member.
    pub fn restore(&self, index: usize, backup: &Path) {
        fs::remove_dir_all(&self.options[index].directory).unwrap();
        copy_directory(backup, &self.options[index].directory);
    }

    /// Cuts `members` off from all others, and ends any earlier partition.
    pub fn isolate(&self, members: &[usize]) {
        self.block_links(|source, destination| members.contains(&source) != members.contains(&destination));
    }

    /// Blocks the connections for which `is_blocked(source, destination)` holds, and unblocks all others.
    pub fn block_links(&self, is_blocked: impl Fn(usize, usize) -> bool) {
        for (destination, proxy) in self.proxies.iter().enumerate() {
            let sources = (0..self.proxies.len()).filter(|source| is_blocked(*source, destination));
            proxy.blocked_sources.send_replace(sources.map(get_source_address).collect());
        }
    }

    pub fn heal(&self) {
        self.isolate(&[]);
    }

    pub fn get_replica(&self, index: usize) -> &Replica<History> {
        &self.processes[index].as_ref().unwrap().replica
    }

    pub fn get_status(&self, index: usize) -> ReplicaStatus {
        self.get_replica(index).get_status()
    }

    pub fn iter_replicas(&self) -> impl Iterator<Item = (usize, &Replica<History>)> {
        self.processes.iter().enumerate().filter_map(|(index, process)| Some((index, &process.as_ref()?.replica)))
    }

    /// Returns the serving member with the highest term.
    pub fn find_primary(&self) -> Option<usize> {
        let get_term = |replica: &Replica<History>| *replica.watch_primary_term().borrow();
        self.iter_replicas().filter_map(|(index, replica)| Some((get_term(replica)?, index))).max().map(|pair| pair.1)
    }

    /// Waits for a primary. Returns its index, and then those of the other members.
    pub async fn order_members<const COUNT: usize>(&self) -> [usize; COUNT] {
        let primary = self.wait_for("a primary", Self::find_primary).await;
        std::array::from_fn(|offset| (primary + offset) % COUNT)
    }

    /// Commits `count` new commands, on whichever member is the primary.
    pub async fn commit(&mut self, count: usize) {
        for _ in 0..count {
            self.commit_with_padding(Vec::new()).await;
        }
    }

    pub async fn commit_with_padding(&mut self, padding: Vec<u8>) {
        loop {
            self.next_value += 1;
            let primary = self.wait_for("a primary", Self::find_primary).await;
            if let Ok(index) = self.get_replica(primary).propose((self.next_value, padding.clone())).await {
                return self.committed.push((index, self.next_value));
            }
        }
    }

    /// Waits until the running members are the group's voters at their addresses and have equal states. Checks that
    /// each committed command is at the index that its proposer was told.
    pub async fn wait_for_agreement(&mut self) {
        self.commit(1).await;
        let values = self.wait_for("agreement", Self::find_agreed_values).await;
        for &(index, value) in &self.committed {
            assert_eq!(values.get(index), Some(&value), "the committed command at index {index} is lost");
        }
    }

    fn find_agreed_values(&self) -> Option<Vec<u64>> {
        let expected = self.get_replica(self.find_primary()?).read(History::take_snapshot);
        let agrees = |(_, replica): (usize, &Replica<History>)| {
            let status = replica.get_status();
            matches!(status.role, ReplicaRole::Primary | ReplicaRole::Follower)
                && status.members.len() == self.options[0].addresses.len()
                && status.members.iter().all(|member| member.is_voter)
                && replica.read(History::take_snapshot) == expected
        };
        self.iter_replicas().all(agrees).then_some(expected.0)
    }

    pub async fn wait_for<T>(&self, description: &str, find: impl Fn(&Self) -> Option<T>) -> T {
        let started_at = Instant::now();
        loop {
            if let Some(value) = find(self) {
                return value;
            }
            assert!(started_at.elapsed() < WAIT_TIMEOUT, "timed out waiting for {description}: {}", self.describe());
            sleep(Duration::from_millis(10)).await;
        }
    }

    pub async fn wait_until(&self, description: &str, condition: impl Fn(&Self) -> bool) {
        self.wait_for(description, |group| condition(group).then_some(())).await;
    }

    pub async fn assert_invariant(&self, description: &str, condition: impl Fn(&Self) -> bool) {
        let started_at = Instant::now();
        while started_at.elapsed() < OBSERVATION_TIME {
            assert!(condition(self), "expected {description}: {}", self.describe());
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Returns the number of stores that a member has set aside for `reason`.
    pub fn count_stores_set_aside(&self, index: usize, reason: &str) -> usize {
        let entries = fs::read_dir(&self.options[index].directory).unwrap();
        entries.filter(|entry| entry.as_ref().unwrap().file_name().to_string_lossy().starts_with(reason)).count()
    }

    fn describe(&self) -> String {
        self.iter_replicas().map(|(index, replica)| format!("\n{index}: {:?}", replica.get_status())).collect()
    }
}

fn get_source_address(index: usize) -> IpAddr {
    IpAddr::from([127, 0, 0, index as u8 + 1])
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_dir() {
            copy_directory(&entry.path(), &destination.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
        }
    }
}
