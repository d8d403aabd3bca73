//! Runs each call in a task of its own, so that it can be ended without the help of the caller's event loop.
//!
//! A cancelled call's future is freed only when that loop next runs, and Swift never frees it early. Until then the call
//! would keep the state directory locked.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::{Duration, Instant};
use std::{io, process, thread};

use bytes::Bytes;
use duet_client::{Error, FileStorage, Storage};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::task::{AbortHandle, JoinSet};

use crate::DuetError;

/// The longest wait for a directory's lock that an open phone or another process holds.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest wait for a lock that a closed phone of this process holds until its writes have ended.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The calls that were still running when their phone was closed, by state directory.
static ORPHANED_CALLS: Mutex<Vec<(PathBuf, AbortHandle)>> = Mutex::new(Vec::new());

/// The [`TrackedStorage`] values of closed phones, by state directory.
static CLOSED_STORAGES: Mutex<Vec<(PathBuf, Weak<()>)>> = Mutex::new(Vec::new());

/// The runtime of all calls, with the ID of the process that has its thread.
static RUNTIME: OnceLock<(u32, Handle)> = OnceLock::new();

/// The number of calls of [`start_notification`] whose `notify` has neither returned nor reached [`run_continuation`].
static NOTIFICATION_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// Whether this is one of the SDK's threads that run callbacks.
    static IS_CALLBACK_THREAD: Cell<bool> = const { Cell::new(false) };
    /// Whether [`NOTIFICATION_COUNT`] includes the callback that this thread runs.
    static IS_NOTIFYING: Cell<bool> = const { Cell::new(false) };
}

/// Cancels the calls that it is passed to. Swift needs it, because cancelling a task does not reach the SDK there.
#[derive(Default, uniffi::Object)]
pub struct Cancellation(SetOnce<()>);

#[uniffi::export]
impl Cancellation {
    /// Returns a value that is not cancelled yet.
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::default()
    }

    /// Makes running and later calls with this value fail with `Cancelled`.
    pub fn cancel(&self) {
        let _ = self.0.set(());
    }
}

/// A storage whose reference count falls to 0 after it has unlocked its directory.
pub(crate) struct TrackedStorage {
    storage: FileStorage,
    _reference: Arc<()>,
}

impl Storage for TrackedStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        self.storage.load()
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        self.storage.store(bytes)
    }

    fn load_sent_count(&mut self) -> io::Result<Option<Bytes>> {
        self.storage.load_sent_count()
    }

    fn store_sent_count(&mut self, bytes: Bytes) -> io::Result<()> {
        self.storage.store_sent_count(bytes)
    }

    fn load_cache(&mut self) -> io::Result<Option<Bytes>> {
        self.storage.load_cache()
    }

    fn store_cache(&mut self, bytes: Bytes) -> io::Result<()> {
        self.storage.store_cache(bytes)
    }
}

/// The running calls of one phone.
pub(crate) struct Calls {
    state_directory: PathBuf,
    storage_reference: Weak<()>,
    tasks: Mutex<Vec<AbortHandle>>,
}

impl Calls {
    /// Opens `state_directory`, after ending the calls of any closed phone that still holds it.
    pub(crate) fn open_storage(state_directory: &Path) -> io::Result<(Self, TrackedStorage)> {
        let (state_directory, start_time) = (std::path::absolute(state_directory)?, Instant::now());
        loop {
            let is_in_directory = |(directory, _): &mut (PathBuf, _)| *directory == state_directory;
            ORPHANED_CALLS.lock().extract_if(.., is_in_directory).for_each(|(_, task)| task.abort());
            let timeout = if is_locked_by_closed_phone(&state_directory) { WRITE_TIMEOUT } else { LOCK_TIMEOUT };
            match FileStorage::open(&state_directory) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && start_time.elapsed() < timeout => {
                    thread::sleep(LOCK_POLL_INTERVAL);
                }
                result => {
                    let reference = Arc::new(());
                    let calls = Self {
                        state_directory,
                        storage_reference: Arc::downgrade(&reference),
                        tasks: Mutex::default(),
                    };
                    return Ok((calls, TrackedStorage { storage: result?, _reference: reference }));
                }
            }
        }
    }

    /// Makes [`Self::open_storage`] wait for this phone's remaining writes.
    fn register_closed_storage(&self) {
        let mut storages = CLOSED_STORAGES.lock();
        storages.push((self.state_directory.clone(), self.storage_reference.clone()));
        storages.retain(|(_, reference)| reference.strong_count() > 0);
    }

    /// Starts `call`, and returns a future that borrows nothing and aborts the call when it is dropped.
    pub(crate) fn start_call<T: Send + 'static, F: Future<Output = Result<T, DuetError>> + Send + 'static>(
        &self,
        cancellation: Option<Arc<Cancellation>>,
        call: F,
    ) -> impl Future<Output = Result<T, DuetError>> + use<T, F> {
        let (mut task, cancellation) = (JoinSet::new(), cancellation.unwrap_or_default());
        RUNTIME.get_or_init(|| (process::id(), Handle::current()));
        let result = get_runtime().map(|runtime| {
            let cancellable_call = async move {
                tokio::select! {
                    biased;
                    _ = cancellation.0.wait() => Err(DuetError::Cancelled),
                    result = call => result,
                }
            };
            let mut tasks = self.tasks.lock();
            tasks.retain(|task| !task.is_finished());
            tasks.push(task.spawn_on(cancellable_call, runtime));
        });
        async move {
            let message = "this process was forked after a call of the SDK, and lacks its thread: start a new process, \
                as multiprocessing's spawn method does";
            result.ok_or_else(|| Error::InvalidArgument(message.into()))?;
            task.join_next().await.expect("the set has one task").unwrap_or_else(|error| {
                Err(if error.is_cancelled() { DuetError::Cancelled } else { DuetError::Internal(error.to_string()) })
            })
        }
    }

    /// Aborts the running calls, and waits until their callers have been notified.
    pub(crate) fn abort_calls(&self) {
        let Some(runtime) = get_runtime() else { return };
        self.register_closed_storage();
        let (tasks, (sender, receiver)) = (std::mem::take(&mut *self.tasks.lock()), mpsc::channel());
        tasks.iter().for_each(AbortHandle::abort);
        // The runtime has one thread, so this task cannot run between the end of a call and the start of its notification.
        runtime.spawn(async move {
            while !tasks.iter().all(AbortHandle::is_finished) {
                tokio::task::yield_now().await;
            }
            let deadline = Instant::now() + LOCK_TIMEOUT;
            while NOTIFICATION_COUNT.load(Ordering::Acquire) > 0 && Instant::now() < deadline {
                tokio::time::sleep(LOCK_POLL_INTERVAL).await;
            }
            sender.send(())
        });
        let _ = receiver.recv_timeout(LOCK_TIMEOUT);
    }
}

/// Returns false in a forked process, which lacks the threads that would end the writes.
fn is_locked_by_closed_phone(state_directory: &Path) -> bool {
    !is_forked()
        && CLOSED_STORAGES
            .lock()
            .iter()
            .any(|(path, reference)| path == state_directory && reference.strong_count() > 0)
}

/// Runs `notify` on a thread that may block, because the caller's code can continue inside it.
pub(crate) fn start_notification(notify: impl FnOnce() + Send + 'static) {
    let Some(runtime) = get_runtime() else { return notify() };
    NOTIFICATION_COUNT.fetch_add(1, Ordering::Relaxed);
    spawn_callback(runtime, || {
        IS_NOTIFYING.set(true);
        notify();
        end_notification();
    });
}

/// Runs `resume`, in which the caller's code can continue, but never inside another callback on a thread of the SDK.
///
/// JNA detaches such a thread from the JVM after each callback, which is an error while an outer callback is running.
pub(crate) fn run_continuation(resume: impl FnOnce() + Send + 'static) {
    let Some(runtime) = get_runtime().filter(|_| IS_CALLBACK_THREAD.get()) else { return resume() };
    // `abort_calls` must not wait for the caller's code, which may be what calls it.
    end_notification();
    spawn_callback(runtime, resume);
}

fn spawn_callback(runtime: &Handle, callback: impl FnOnce() + Send + 'static) {
    runtime.spawn_blocking(|| {
        IS_CALLBACK_THREAD.set(true);
        callback();
    });
}

fn end_notification() {
    if IS_NOTIFYING.replace(false) {
        NOTIFICATION_COUNT.fetch_sub(1, Ordering::Release);
    }
}

/// Returns `None` before the first call, and in a process that was forked after it.
fn get_runtime() -> Option<&'static Handle> {
    RUNTIME.get().filter(|(process_id, _)| *process_id == process::id()).map(|(_, runtime)| runtime)
}

/// Returns whether this process was forked after a call.
pub(crate) fn is_forked() -> bool {
    RUNTIME.get().is_some() && get_runtime().is_none()
}

impl Drop for Calls {
    /// The calls go on, because a garbage collector may close a phone whose caller still waits.
    fn drop(&mut self) {
        self.register_closed_storage();
        let mut orphaned_calls = ORPHANED_CALLS.lock();
        orphaned_calls.extend(self.tasks.get_mut().drain(..).map(|task| (self.state_directory.clone(), task)));
        orphaned_calls.retain(|(_, task)| !task.is_finished());
    }
}
