//! The parties, the shares of a key, and the header that every public share starts with.

use std::fmt;

use crate::error::{Error, check_length};
use crate::prg::{Nonce, Seed};

/// The first byte of the public share of both kinds of key.
pub(crate) const FORMAT_VERSION: u8 = 3;
/// Replaces it in a compact update key.
pub const COMPACT_FORMAT_VERSION: u8 = 128 + FORMAT_VERSION;
/// The format version and the nonce of the tree.
pub(crate) const HEADER_BYTES: usize = 1 + size_of::<Nonce>();

/// One of the two operators. An update is the leader's sum minus the helper's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    /// The operator that phones connect to.
    Leader,
    /// The independent operator.
    Helper,
}

/// A key as the phone sends it. The public share and one secret share reveal nothing about the rows.
#[derive(Clone, PartialEq, Eq)]
pub struct KeyShares {
    /// For both operators: the format version, the nonce and all correction words.
    pub public_share: Vec<u8>,
    /// For the leader only.
    pub leader_share: Vec<u8>,
    /// For the helper only.
    pub helper_share: Vec<u8>,
}

impl KeyShares {
    /// Returns the secret share of `party`.
    pub fn secret_share(&self, party: Party) -> &[u8] {
        match party {
            Party::Leader => &self.leader_share,
            Party::Helper => &self.helper_share,
        }
    }
}

impl fmt::Debug for KeyShares {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("KeyShares").field("public_bytes", &self.public_share.len()).finish_non_exhaustive()
    }
}

/// Starts a public share that will have `total_bytes` bytes.
pub(crate) fn encode_header(nonce: &Nonce, total_bytes: usize) -> Vec<u8> {
    let mut public_share = Vec::with_capacity(total_bytes);
    public_share.push(FORMAT_VERSION);
    public_share.extend_from_slice(nonce);
    public_share
}

/// Checks the version and the size of `public_share`, and returns its nonce and the bytes that follow.
pub(crate) fn decode_header(version: u8, public_share: &[u8], expected_bytes: usize) -> Result<(&Nonce, &[u8]), Error> {
    if let Some(&actual) = public_share.first().filter(|&&actual| actual != version) {
        return Err(Error::UnsupportedVersion { expected: version, actual });
    }
    check_length("public share", public_share, expected_bytes)?;
    Ok(public_share[1..].split_first_chunk().expect("expected_bytes includes the header"))
}

/// Checks the size of `secret_share`, and returns its root seed and the bytes that follow.
pub(crate) fn decode_root(secret_share: &[u8], expected_bytes: usize) -> Result<(&Seed, &[u8]), Error> {
    check_length("secret share", secret_share, expected_bytes)?;
    Ok(secret_share.split_first_chunk().expect("expected_bytes includes the root seed"))
}
