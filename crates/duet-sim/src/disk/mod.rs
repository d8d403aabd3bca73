//! The nodes' disks. A node that a disk fault may hit runs with a preloaded library, which asks the simulator before
//! each write and sync. The node's own code is the same as in production.

pub(crate) mod files;
mod interposer;
mod synced;

use std::collections::HashMap;
use std::fs;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::{Context, Error, Result, ensure};
use duet_local::{LocalCluster, NodeId};
use parking_lot::Mutex;
use rustix::io::Errno;

use self::interposer::{Interposer, Operation, Request};
use self::synced::SyncedState;
use crate::scenario::{Action, Scenario};

/// How a disk answers writes and syncs. Reads always succeed.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum DiskMode {
    #[default]
    Healthy,
    Hung,
    Failed,
}

/// The disks of the nodes that the scenario's disk faults may hit. The methods do nothing for other nodes.
pub(crate) struct Disks {
    disks: HashMap<NodeId, Disk>,
    _interposer: Option<Interposer>,
}

struct Disk {
    state: Arc<Mutex<DiskState>>,
    socket_path: PathBuf,
}

#[derive(Default)]
struct DiskState {
    mode: DiskMode,
    /// The requests that wait for a hung disk.
    blocked_requests: Vec<Request>,
    /// Present if the node may lose power.
    synced: Option<SyncedState>,
    is_library_loaded: bool,
    /// The first failure of the simulation itself.
    error: Option<Error>,
}

impl Disks {
    /// Prepares the nodes of `cluster`, which must not be running. `directory` is on the file system of their disks.
    pub fn attach(scenario: &Scenario, cluster: &LocalCluster, directory: &Path) -> Result<Self> {
        let actions = [Action::HangDisk, Action::FailDisk, Action::PowerLoss];
        let is_target = |node| actions.iter().any(|&action| scenario.may_hit(action, node));
        let nodes: Vec<_> = cluster.list_nodes().iter().filter(|node| is_target(node.id)).collect();
        let mut disks = HashMap::new();
        if nodes.is_empty() {
            return Ok(Self { disks, _interposer: None });
        }
        let interposer = Interposer::install()?;
        for node in nodes {
            fs::create_dir_all(&node.data_directory)?;
            let link_directory = directory.join("synced").join(node.id.to_string());
            let track_syncs = || SyncedState::new(node.data_directory.clone(), link_directory);
            let synced = scenario.may_hit(Action::PowerLoss, node.id).then(track_syncs).transpose()?;
            disks.insert(node.id, Disk::start(interposer.get_socket_path(node.id), synced)?);
            cluster.extend_environment(node.id, interposer.build_environment(node.id, &node.data_directory)?);
        }
        Ok(Self { disks, _interposer: Some(interposer) })
    }

    /// Fails unless every node has loaded the library.
    pub fn ensure_interposed(&self) -> Result<()> {
        for (node, disk) in &self.disks {
            ensure!(
                disk.state.lock().is_library_loaded,
                "{node} did not load the library for disk faults, which need Linux, a dynamically linked node, and a \
                 temporary directory that allows execution"
            );
        }
        Ok(())
    }

    /// Fails if the simulator could not serve a request.
    pub fn check_errors(&self) -> Result<()> {
        self.disks.iter().try_for_each(|(node, disk)| {
            disk.state
                .lock()
                .error
                .take()
                .map_or(Ok(()), Err)
                .with_context(|| format!("cannot simulate the disk of {node}"))
        })
    }

    /// Applies `mode` to the requests that wait, and to all later ones.
    pub fn set_mode(&self, node: NodeId, mode: DiskMode) {
        let Some(disk) = self.disks.get(&node) else { return };
        let state = &mut *disk.state.lock();
        state.mode = mode;
        std::mem::take(&mut state.blocked_requests).into_iter().for_each(|request| state.handle_request(request));
    }

    /// Drops the waiting requests of a node that was killed, whose syncs must never take effect.
    pub fn discard_requests(&self, node: NodeId) {
        self.disks.get(&node).inspect(|disk| disk.state.lock().blocked_requests.clear());
    }

    /// Drops all that a killed node had not synced.
    pub fn drop_unsynced_writes(&self, node: NodeId) -> Result<()> {
        self.change_synced_state(node, SyncedState::drop_unsynced_writes)
    }

    /// Takes a change that another program made to the disk of a killed node as synced.
    pub fn sync_everything(&self, node: NodeId) -> Result<()> {
        self.change_synced_state(node, SyncedState::sync_everything)
    }

    fn change_synced_state(&self, node: NodeId, change: fn(&mut SyncedState) -> Result<()>) -> Result<()> {
        let result = self.disks.get(&node).and_then(|disk| disk.state.lock().synced.as_mut().map(change));
        result.unwrap_or(Ok(())).with_context(|| format!("cannot change the disk of {node}"))
    }
}

impl Disk {
    fn start(socket_path: PathBuf, synced: Option<SyncedState>) -> Result<Self> {
        let listener =
            UnixListener::bind(&socket_path).with_context(|| format!("cannot listen on {}", socket_path.display()))?;
        let state = Arc::new(Mutex::new(DiskState { synced, ..DiskState::default() }));
        let weak_state = Arc::downgrade(&state);
        std::thread::Builder::new().name("disk".into()).spawn(move || serve_requests(&listener, &weak_state))?;
        Ok(Self { state, socket_path })
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        // The connection wakes the thread, which then finds that the state is gone.
        self.state = Arc::default();
        let _ = UnixStream::connect(&self.socket_path);
    }
}

impl DiskState {
    fn handle_request(&mut self, request: Request) {
        match self.mode {
            DiskMode::Hung => self.blocked_requests.push(request),
            DiskMode::Failed => request.answer(Some(Errno::IO)),
            DiskMode::Healthy => {
                let result = self.synced.as_mut().map_or(Ok(()), |synced| match &request.operation {
                    Operation::Write(range) => synced.prepare_write(&request.file, range.clone()),
                    Operation::Sync => synced.record_sync(&request.file),
                });
                self.error = self.error.take().or(result.err());
                request.answer(None);
            }
        }
    }
}

fn serve_requests(listener: &UnixListener, state: &Weak<Mutex<DiskState>>) {
    for connection in listener.incoming() {
        let request = connection.map_err(Error::from).and_then(Request::receive);
        let Some(state) = state.upgrade() else { return };
        match request {
            Ok(Some(request)) => state.lock().handle_request(request),
            Ok(None) => state.lock().is_library_loaded = true,
            Err(error) => {
                state.lock().error.get_or_insert(error);
                return;
            }
        }
    }
}
