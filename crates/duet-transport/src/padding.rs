//! Padding for the messages that test a link.

use borsh::{BorshDeserialize, BorshSerialize};

/// The largest MTU in common use, that of jumbo frames.
const MAX_PACKET_BYTES: usize = 9216;

/// Bytes without meaning, by default none. A link with a wrong MTU passes small packets and drops those of full size, so
/// only a padded message shows that it works.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Padding(Vec<u8>);

impl Padding {
    /// Creates padding that fills a packet if `fills_packet`, and is otherwise empty.
    pub fn new(fills_packet: bool) -> Self {
        Self::with_size(if fills_packet { MAX_PACKET_BYTES } else { 0 })
    }

    /// Creates padding of `size_bytes`.
    pub fn with_size(size_bytes: usize) -> Self {
        Self(vec![0; size_bytes])
    }
}
