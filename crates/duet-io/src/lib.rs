//! The one way to replace a file durably, to repeat a failed call, and to pass on a large byte string.

mod durable;
mod payload;
mod retry;

pub use durable::{create_directory, replace_file, sync_directory};
pub use payload::{MAX_PREALLOCATION_BYTES, Payload, decode_shared, encode_shared};
pub use retry::{Backoff, retry};
