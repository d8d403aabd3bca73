//! The one way to replace a file durably, to repeat a failed call, to pass on a large byte string, and to join
//! small writes.

mod batching;
#[cfg(unix)]
mod destination;
mod durable;
mod payload;
mod retry;

pub use batching::BatchingStream;
#[cfg(unix)]
pub use destination::{Destination, replace_public_file};
pub use durable::{create_directory, replace_file, sync_directory};
pub use payload::{MAX_PREALLOCATION_BYTES, Payload, decode_shared, encode_shared};
pub use retry::{Backoff, retry};
