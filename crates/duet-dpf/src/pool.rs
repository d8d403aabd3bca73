//! Reuses the kernels' buffers between calls. In a virtual machine, faulting in a page can take 3 microseconds.

use std::sync::{Mutex, PoisonError};

/// Holds as many values as were ever in use at once.
#[derive(Default)]
pub(crate) struct Pool<T>(Mutex<Vec<T>>);

impl<T: Default> Pool<T> {
    /// Runs `operation` on an idle value, or on a new one.
    pub(crate) fn lend_value<R>(&self, operation: impl FnOnce(&mut T) -> R) -> R {
        let mut value = self.take_value();
        let result = operation(&mut value);
        self.return_value(value);
        result
    }

    /// Removes an idle value, or returns a new one.
    pub(crate) fn take_value(&self) -> T {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).pop().unwrap_or_default()
    }

    pub(crate) fn return_value(&self, value: T) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).push(value);
    }

    pub(crate) fn take_all_values(&self) -> Vec<T> {
        std::mem::take(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}
