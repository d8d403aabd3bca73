//! The application's handle to its replica.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, anyhow, ensure};
use borsh::BorshSerialize;
use duet_transport::{Client, Router};
use openraft::{
    ReadPolicy,
    errors::{ClientWriteError, RaftError},
};
use parking_lot::RwLock;
use tokio::{sync::watch, time::sleep};

use crate::{
    Options, ReplicaStatus, StateMachine,
    addresses::AddressTable,
    blocking::spawn_blocking,
    directory::DataDirectory,
    member::Member,
    node::{Node, Phase},
    report::Reports,
    status::{build_status, find_primary_address},
    supervisor::Supervisor,
    types::Command,
};

/// The size limit of a serialized command. The rest of a bulk message is room for the entries sent with it.
pub const MAX_COMMAND_BYTES: usize = duet_transport::MAX_BULK_MESSAGE_BYTES - (16 << 20);
/// The log between two snapshots: 6 s of entries at 50,000 uploads a second. Memory holds up to twice this.
pub const COMPACTION_THRESHOLD_BYTES: usize = 64 << 20;
/// The delay before another attempt while the primary's lease has lapsed.
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Why a command or a read barrier did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// This replica is not the primary. The command will never be committed.
    #[error("this coordinator is not the primary")]
    NotPrimary {
        /// The address of the primary, if the replica knows one.
        primary_address: Option<String>,
    },
    /// The replica stopped being the primary after it accepted the command, which may still be committed.
    #[error("the primary lost its quorum; the command may still be committed")]
    OutcomeUnknown,
    /// The command cannot be serialized or exceeds [`MAX_COMMAND_BYTES`]. It will never be committed.
    #[error("invalid command: {0}")]
    InvalidCommand(String),
}

/// One member of a group that replicates `S`. It stops when its last clone is dropped.
pub struct Replica<S> {
    state: Arc<RwLock<S>>,
    node: Arc<Node>,
    stop_request: watch::Sender<bool>,
    /// Receives the cause of a failure, and closes when the supervisor has ended.
    failure: watch::Receiver<Option<String>>,
}

impl<S> Clone for Replica<S> {
    fn clone(&self) -> Self {
        Self {
            state: self.state.clone(),
            node: self.node.clone(),
            stop_request: self.stop_request.clone(),
            failure: self.failure.clone(),
        }
    }
}

impl<S: StateMachine> Replica<S> {
    /// Opens the directory and starts the replica, without waiting for its peers.
    ///
    /// `initial` is the state before the first command, and must be equal on all members. The caller must serve the
    /// returned router at [`Options::address`].
    pub async fn start(options: Options, client: Client, initial: S) -> anyhow::Result<(Self, Router)> {
        Self::start_with_compaction_threshold(options, client, initial, COMPACTION_THRESHOLD_BYTES).await
    }

    /// Like [`Self::start`], with a snapshot after every `compaction_threshold_bytes` of log instead of every 64 MiB.
    pub async fn start_with_compaction_threshold(
        options: Options,
        client: Client,
        initial: S,
        compaction_threshold_bytes: usize,
    ) -> anyhow::Result<(Self, Router)> {
        let slot = options.get_slot()?;
        let addresses = Arc::new(AddressTable::new(options.addresses.clone(), slot.index));
        let (directory, store, requests_recovery) = spawn_blocking(move || {
            let directory = DataDirectory::lock(&options)?;
            let (store, requests_recovery) = (directory.load()?, directory.has_recreate_request()?);
            anyhow::Ok((Arc::new(directory), store, requests_recovery))
        })
        .await??;
        let phase = store.map_or(Phase::Empty, Phase::Restarting);
        let node = Arc::new(Node {
            slot,
            addresses,
            client,
            phase: RwLock::new(phase),
            term_lock: tokio::sync::Mutex::default(),
            requests_recovery: requests_recovery.into(),
            reports: RwLock::new(Reports(vec![None; slot.count])),
            duplicate_address: RwLock::default(),
            primary_term: watch::Sender::new(None),
        });

        let initial_state = borsh::to_vec(&initial.take_snapshot())?;
        let state = Arc::new(RwLock::new(initial));
        let stop_request = watch::Sender::new(false);
        let supervisor = Supervisor {
            node: node.clone(),
            directory,
            application: state.clone(),
            initial_state,
            compaction_threshold_bytes,
            stop_request: stop_request.subscribe(),
        };
        let (failure_sender, failure) = watch::channel(None);
        tokio::spawn(async move {
            failure_sender.send_replace(supervisor.run().await.err().map(|error| format!("{error:#}")));
        });
        let router = node.build_router();
        Ok((Self { state, node, stop_request, failure }, router))
    }

    /// Replicates `command`, and returns its output once it is committed and applied here.
    ///
    /// Without a quorum this fails within 2 s. Dropping the future does not withdraw the command.
    pub async fn propose(&self, command: S::Command) -> Result<S::Output, Error> {
        let command = encode_command(command).map_err(|error| Error::InvalidCommand(error.to_string()))?;
        let term = self.get_primary_term()?;
        loop {
            let member = self.get_serving_member(term)?;
            match self.run_while_primary(term, member.raft.client_write(command.clone())).await {
                Some(Ok(response)) => {
                    let output = response.data.and_then(|output| output.into_inner().downcast().ok());
                    return Ok(*output.expect("a command's output has the state machine's type"));
                }
                // openraft has not appended the command, usually because the lease has lapsed.
                Some(Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_)))) => sleep(RETRY_DELAY).await,
                Some(Err(_)) | None => return Err(Error::OutcomeUnknown),
            }
        }
    }

    /// Calls `read` on the state that this replica has applied. No command is applied until it returns.
    ///
    /// The state may be stale unless [`Self::confirm_primary`] has just succeeded.
    pub fn read<T>(&self, read: impl FnOnce(&S) -> T) -> T {
        read(&self.state.read())
    }

    /// A linearizable read barrier: succeeds once a quorum, contacted during this call, has confirmed this replica as
    /// the primary, and the state includes every command committed before the call.
    pub async fn confirm_primary(&self) -> Result<(), Error> {
        let term = self.get_primary_term()?;
        loop {
            let member = self.get_serving_member(term)?;
            let barrier = member.raft.ensure_linearizable(ReadPolicy::ReadIndex);
            if let Some(Ok(_)) = self.run_while_primary(term, barrier).await {
                return Ok(());
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Stops serving, and asks the voter at `address` to take over, or else the voter with the longest log.
    ///
    /// It returns when the term has ended here. If that voter does not win, any member may be elected, this one too.
    pub async fn transfer_leadership(&self, address: Option<&str>) -> anyhow::Result<()> {
        let find_index = |address| self.node.addresses.find_configured_index(address);
        let index = address.map(|address| find_index(address).context("the address is not a member's")).transpose()?;
        let term = self.get_primary_term()?;
        self.get_serving_member(term)?.transfer_leadership(term, index).await?;
        self.run_while_primary(term, std::future::pending::<()>()).await;
        Ok(())
    }

    /// Returns how long the oldest unfinished write to the log has waited, or how long the latest one took if that is longer.
    pub fn get_write_latency(&self) -> Duration {
        self.node.get_phase().get_store().map_or(Duration::ZERO, |store| store.log.get_write_latency())
    }

    /// Holds `Some(term)` while this replica is the primary and has applied the entries of all earlier terms.
    ///
    /// It becomes `None` 1.6 s after the last answer from a quorum, and the same term returns if the quorum does within 1.6 s more.
    pub fn watch_primary_term(&self) -> watch::Receiver<Option<u64>> {
        self.node.primary_term.subscribe()
    }

    /// Returns the address of the primary, if this replica has heard from one recently.
    pub fn get_primary_address(&self) -> Option<String> {
        find_primary_address(&self.node, &self.node.get_member()?.get_metrics())
    }

    /// Returns the current address of the member at `index` of [`Options::addresses`], or `None` if that is this replica.
    pub fn find_peer_address(&self, index: usize) -> Option<String> {
        (index != self.node.slot.index).then(|| self.node.addresses.get_address(index))
    }

    /// Returns this replica's view of the group, without any I/O.
    pub fn get_status(&self) -> ReplicaStatus {
        build_status(&self.node)
    }

    /// Resolves when the replica has stopped because of an error, such as a failed write. The process should then
    /// exit. After [`Self::shutdown`] it never resolves.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        match self.wait_for_supervisor().await {
            Some(cause) => anyhow!("the replica has failed: {cause}"),
            None if *self.stop_request.borrow() => std::future::pending().await,
            None => anyhow!("the replica's supervisor has panicked"),
        }
    }

    /// Stops the replica and releases its directory.
    pub async fn shutdown(&self) {
        self.stop_request.send_replace(true);
        self.wait_for_supervisor().await;
    }

    async fn wait_for_supervisor(&self) -> Option<String> {
        let mut failure = self.failure.clone();
        while failure.changed().await.is_ok() {}
        failure.borrow().clone()
    }

    fn get_primary_term(&self) -> Result<u64, Error> {
        let term = *self.node.primary_term.borrow();
        term.ok_or_else(|| self.create_not_primary_error())
    }

    fn get_serving_member(&self, term: u64) -> Result<Arc<Member>, Error> {
        let member = self.node.get_member().filter(|_| *self.node.primary_term.borrow() == Some(term));
        member.ok_or_else(|| self.create_not_primary_error())
    }

    fn create_not_primary_error(&self) -> Error {
        Error::NotPrimary { primary_address: self.get_primary_address() }
    }

    /// Returns `None` if this replica stops being the primary of `term` first.
    async fn run_while_primary<T>(&self, term: u64, operation: impl Future<Output = T>) -> Option<T> {
        let mut primary_term = self.watch_primary_term();
        tokio::select! {
            biased;
            result = operation => Some(result),
            _ = primary_term.wait_for(|current| *current != Some(term)) => None,
        }
    }
}

fn encode_command(command: impl BorshSerialize) -> anyhow::Result<Command> {
    let size_bytes = borsh::object_length(&command)?;
    ensure!(size_bytes <= MAX_COMMAND_BYTES, "it has {size_bytes} bytes, the limit is {MAX_COMMAND_BYTES}");
    let mut bytes = Vec::with_capacity(size_bytes);
    command.serialize(&mut bytes)?;
    Ok(Command(Arc::new(bytes)))
}
