//! The definition of an RPC, and the limits that both ends share.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Role, Side};

/// The size limit of a bulk request or response: over 20 times the typical 0.2 to 12 MB.
pub const MAX_BULK_MESSAGE_BYTES: usize = 256 << 20;
/// The size limit of any other request or response: several ledger blocks of a few MB.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 16 << 20;

/// The protocol that both ends name in the TLS handshake. The number is the wire version.
pub(crate) const ALPN_RPC: &[u8] = b"duet/5";

/// Further calls on one connection wait in the client. One worker can have thousands of uploads in progress.
pub(crate) const MAX_CONCURRENT_CALLS: usize = 8192;
/// The limit of a method's name.
pub(crate) const MAX_NAME_BYTES: usize = 64;

/// The request type of an RPC.
pub trait Method: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// The method's name, unique on its server and of at most 64 bytes.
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

pub(crate) fn check_request_size(size_bytes: usize, is_bulk: bool) -> Result<(), String> {
    match get_size_limit_bytes(is_bulk) {
        limit_bytes if size_bytes > limit_bytes => {
            Err(format!("the request has {size_bytes} bytes, the limit is {limit_bytes}"))
        }
        _ => Ok(()),
    }
}
