//! The definition of an RPC, and the limits that both ends share.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Role, Side};

/// The size limit of a bulk request or response: over 20 times the typical 0.2 to 12 MB.
pub const MAX_BULK_MESSAGE_BYTES: usize = 256 << 20;
/// The size limit of any other request or response: several ledger blocks of a few MB.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 16 << 20;

/// Starts the path of every method. The number is the wire version.
pub(crate) const PATH_PREFIX: &str = "/duet.v2/";

/// Holds the `host:port` that the caller has dialed.
pub(crate) const DESTINATION_HEADER: &str = "duet-destination";

/// The HTTP/2 window of a stream. It sustains 3 Gbit/s at a round trip of 20 ms.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// The HTTP/2 window of a connection, and so the limit on its unread data.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;
/// The HTTP/2 frame size. An upload fits in one frame, and a frame still fits in the L2 cache.
pub(crate) const FRAME_BYTES: u32 = 256 << 10;
/// The size of socket reads and writes. Without a buffer rustls makes one system call for each 16 KiB record.
pub(crate) const SOCKET_BUFFER_BYTES: usize = 256 << 10;

/// The request type of an RPC.
pub trait Method: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// The method's name in the request path, unique on its server. It must be a valid URI path.
    const NAME: &'static str;
    /// The role that the server's certificate must have.
    const SERVER: Role;
    /// Who may call the method, as seen from the server.
    const CALLERS: &'static [(Side, Role)];
    /// Whether the request or the response can be large. Bulk methods have their own connection, so that they do not
    /// delay the others.
    const IS_BULK: bool = false;
    /// The handler's result.
    type Response: BorshSerialize + BorshDeserialize + Send + Sync + 'static;
}

pub(crate) const fn get_size_limit_bytes(is_bulk: bool) -> usize {
    if is_bulk { MAX_BULK_MESSAGE_BYTES } else { MAX_CONTROL_MESSAGE_BYTES }
}
