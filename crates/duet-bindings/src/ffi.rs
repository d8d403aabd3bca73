//! UniFFI's `ffi` module, with a `rust_future_poll` that cannot deadlock, and whose callbacks can be stopped.
//!
//! UniFFI notifies a caller while it holds the future's lock. A Kotlin coroutine without a dispatcher continues inside that
//! notification, and its next poll needs the same lock.

use std::thread::{self, ThreadId};

use parking_lot::RwLock;
pub(crate) use real_uniffi::ffi::*;

use crate::calls::{is_forked, run_continuation, start_notification};

type Continuation = (RustFutureContinuationCallback, u64);

/// The only thread that may still run callbacks, once they are stopped. Each running callback holds a read lock.
static EXITING_THREAD: RwLock<Option<ThreadId>> = RwLock::new(None);

/// Waits for the running callbacks, and discards all later ones of other threads. Python's exit handler calls it, because
/// CPython then terminates any other thread that calls back, and Rust aborts on that unwinding.
#[unsafe(no_mangle)]
extern "C" fn duet_stop_callbacks() {
    // A forked process may have inherited a read lock without the thread that holds it.
    if !is_forked() {
        *EXITING_THREAD.write() = Some(thread::current().id());
    }
}

/// Does the same as UniFFI's function, but asks for another poll only from a thread that holds no lock.
///
/// # Safety
///
/// `handle` must be that of a future with the return type `ReturnType`, and must not have been freed.
pub(crate) unsafe fn rust_future_poll<ReturnType>(handle: Handle, callback: RustFutureContinuationCallback, data: u64) {
    let address = Box::into_raw(Box::<Continuation>::new((callback, data))).expose_provenance();
    // SAFETY: the caller guarantees the precondition on `handle`.
    unsafe { real_uniffi::ffi::rust_future_poll::<ReturnType>(handle, resume_caller, address as u64) }
}

extern "C" fn resume_caller(address: u64, result: RustFuturePoll) {
    // SAFETY: `address` is from `rust_future_poll`, and UniFFI calls the callback of each poll once.
    let (callback, data) =
        *unsafe { Box::<Continuation>::from_raw(std::ptr::with_exposed_provenance_mut(address as usize)) };
    let run_callback = move |result| {
        // A callback can poll or free a future, which runs another callback.
        let exiting_thread = EXITING_THREAD.read_recursive();
        if exiting_thread.is_none_or(|id| id == thread::current().id()) {
            callback(data, result);
        }
    };
    match result {
        // UniFFI holds the lock for this result only if the caller has already abandoned the future.
        RustFuturePoll::Ready => run_continuation(move || run_callback(result)),
        RustFuturePoll::Wake => start_notification(move || run_callback(result)),
    }
}
