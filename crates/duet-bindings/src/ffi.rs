//! UniFFI's `ffi` module, with a `rust_future_poll` that cannot deadlock.
//!
//! UniFFI notifies a caller while it holds the future's lock. A Kotlin coroutine without a dispatcher continues inside that
//! notification, and its next poll needs the same lock.

pub(crate) use real_uniffi::ffi::*;

use crate::calls::start_notification;

type Continuation = (RustFutureContinuationCallback, u64);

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
    match result {
        // UniFFI holds the lock for this result only if the caller has already abandoned the future.
        RustFuturePoll::Ready => callback(data, result),
        RustFuturePoll::Wake => start_notification(move || callback(data, result)),
    }
}
