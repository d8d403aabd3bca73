//! Access to a phone's durable state. It exists only in the storage, so memory and storage never disagree.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use duet_protocol::{Digest, Secret};

use super::state::{SentCount, State};
use crate::connection::SentBytesRecorder;
use crate::{Error, Storage};

/// The length of the storage's second value: the Borsh encoding of an `Option<SentCount>`, padded with zeros. It is the
/// count that the state lacks, because its call has not ended or the disk is full.
const PENDING_COUNT_SIZE_BYTES: usize = 32;

/// Serializes all access to the storage, and keeps it off the async threads.
///
/// An operation whose future is dropped still finishes before the next one starts.
#[derive(Clone)]
pub(super) struct StateStore {
    storage: Arc<tokio::sync::Mutex<dyn Storage>>,
    /// The only process that may use the storage. A forked child inherits the file lock, and has its own copy of the mutex.
    process_id: u32,
}

impl StateStore {
    /// Loads the state, or stores a new one with a fresh device key. The result has the pending count, if there is one.
    pub(super) fn open(mut storage: impl Storage, deployment_id: Digest) -> Result<(Self, State), Error> {
        let state = match storage.load().map_err(Error::Storage)? {
            Some(bytes) => {
                let state = State::decode(&bytes).map_err(Error::Storage)?;
                State { sent_count: load_pending_count(&mut storage).or(state.sent_count), ..state }
            }
            None => {
                store_pending_count(&mut storage, None);
                let state = State::new(deployment_id, Secret::generate(&mut super::create_secret_rng()));
                store_state(&mut storage, &state).map_err(Error::Storage)?;
                state
            }
        };
        if state.deployment_id != deployment_id {
            let message = format!("it belongs to deployment {}, expected {deployment_id}", state.deployment_id);
            return Err(Error::Storage(io::Error::new(io::ErrorKind::InvalidData, message)));
        }
        Ok((Self { storage: Arc::new(tokio::sync::Mutex::new(storage)), process_id: std::process::id() }, state))
    }

    /// Returns what `read` computes from the state.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(State) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.run_operation(|_, state| read(state)).await
    }

    /// Applies `change` and stores the result atomically. If `change` fails, nothing is stored.
    pub(super) async fn update<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut State) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.run_operation(|storage, state| apply_change(storage, state, change)).await
    }

    /// Does the same as [`Self::update`], and discards the pending count if `change` returns true.
    pub(super) async fn update_sent_count(
        &self,
        change: impl FnOnce(&mut State) -> bool + Send + 'static,
    ) -> Result<bool, Error> {
        self.run_operation(|storage, state| apply_count_change(storage, state, change)).await
    }

    /// Stores `count` as the pending count or, if the storage does not keep that, in the state.
    pub(super) async fn persist_count(&self, count: SentCount) -> Result<(), Error> {
        let operation = self.run_operation(move |storage, state| {
            store_pending_count(storage, Some(count));
            if load_pending_count(storage) == Some(count) {
                return Ok(());
            }
            apply_count_change(storage, state, |state| count.write_to_state(state)).map(drop)
        });
        operation.await
    }

    /// Returns a recorder that stores `count` with other numbers of bytes as the pending count. It does not load the state,
    /// so its duration does not depend on the ratings. It does not keep the storage open.
    pub(super) fn create_recorder(&self, count: SentCount) -> Result<SentBytesRecorder, Error> {
        let storage = Arc::downgrade(&self.clone_storage()?);
        Ok(Arc::new(move |sent_bytes| {
            let (storage, count) = (storage.upgrade(), count.with_sent_bytes(sent_bytes));
            Box::pin(async move {
                let Some(storage) = storage else { return };
                let mut storage = storage.lock_owned().await;
                let _ = tokio::task::spawn_blocking(move || store_pending_count(&mut *storage, Some(count))).await;
            })
        }))
    }

    /// Does the same as [`Self::update_sent_count`] for a destructor, and ignores errors. It blocks, unless a dropped operation
    /// is still running. A new thread then waits for that operation.
    pub(super) fn update_on_drop(&self, change: impl FnOnce(&mut State) -> bool + Send + 'static) {
        let operation = |storage: &mut dyn Storage| {
            let _ = load_state(storage).map(|state| apply_count_change(storage, state, change));
        };
        let Ok(storage) = self.clone_storage() else { return };
        if let Ok(mut storage) = storage.try_lock() {
            return operation(&mut *storage);
        }
        let _ = std::thread::Builder::new().spawn(move || operation(&mut *storage.blocking_lock()));
    }

    fn clone_storage(&self) -> Result<Arc<tokio::sync::Mutex<dyn Storage>>, Error> {
        if self.process_id != std::process::id() {
            let message = "the phone was opened before this process was forked: open it in the process that uses it";
            return Err(Error::InvalidArgument(message.into()));
        }
        Ok(self.storage.clone())
    }

    /// Runs `operation` on the storage and the state that it holds.
    pub(super) async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut dyn Storage, State) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let mut storage = self.clone_storage()?.lock_owned().await;
        run_blocking(move || {
            let state = load_state(&mut *storage).map_err(Error::Storage)?;
            operation(&mut *storage, state)
        })
        .await
    }
}

/// Runs `job` outside the async threads, and passes on its panic.
pub(super) async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(job).await.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(payload) => std::panic::resume_unwind(payload),
        Err(error) => Err(Error::Storage(error.into())),
    })
}

fn apply_change<T>(
    storage: &mut dyn Storage,
    mut state: State,
    change: impl FnOnce(&mut State) -> Result<T, Error>,
) -> Result<T, Error> {
    let value = change(&mut state)?;
    store_state(storage, &state).map_err(Error::Storage)?;
    Ok(value)
}

fn apply_count_change(
    storage: &mut dyn Storage,
    state: State,
    change: impl FnOnce(&mut State) -> bool,
) -> Result<bool, Error> {
    let is_count_replaced = apply_change(storage, state, |state| Ok(change(state)))?;
    if is_count_replaced {
        store_pending_count(storage, None);
    }
    Ok(is_count_replaced)
}

/// A power loss can damage the value. The state's count then applies.
fn load_pending_count(storage: &mut dyn Storage) -> Option<SentCount> {
    BorshDeserialize::deserialize(&mut &storage.load_sent_count().ok()??[..]).ok()?
}

/// Ignores errors: a phone with a full disk must still send its outbox, whose ack frees space.
fn store_pending_count(storage: &mut dyn Storage, count: Option<SentCount>) {
    let mut bytes = [0; PENDING_COUNT_SIZE_BYTES];
    count.serialize(&mut &mut bytes[..]).expect("a count has at most 26 bytes");
    let _ = storage.store_sent_count(Bytes::copy_from_slice(&bytes));
}

fn load_state(storage: &mut dyn Storage) -> io::Result<State> {
    State::decode(&storage.load()?.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, "it was deleted"))?)
}

fn store_state(storage: &mut dyn Storage, state: &State) -> io::Result<()> {
    storage.store(state.encode()?.into())
}
