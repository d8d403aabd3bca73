//! A state machine of the primary, with the signal that wakes the loop that drives it.

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

pub(super) struct Signaled<T> {
    state: Mutex<T>,
    signal: Notify,
}

impl<T> Signaled<T> {
    pub(super) fn new(state: T) -> Self {
        Self { state: Mutex::new(state), signal: Notify::new() }
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, T> {
        self.state.lock()
    }

    /// Ends the current call of [`Self::wait_for_signal`], or else the next.
    pub(super) fn wake_loop(&self) {
        self.signal.notify_one();
    }

    /// Waits for [`Self::wake_loop`], for at most `timeout`.
    pub(super) async fn wait_for_signal(&self, timeout: Duration) {
        _ = tokio::time::timeout(timeout, self.signal.notified()).await;
    }
}
