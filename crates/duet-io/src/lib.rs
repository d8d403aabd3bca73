//! The one way to replace a file durably, and the one way to repeat a failed call.

mod durable;
mod retry;

pub use durable::{create_directory, replace_file, sync_directory};
pub use retry::{Backoff, retry};
