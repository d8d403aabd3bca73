//! The public parameters of a deployment, and the message sizes that follow from them.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::fetch::{Answer, SELECTION_WORDS};
use crate::positions::LeafOrder;
use crate::prg::{Nonce, Seed};
use crate::proof::PROOF_BYTES;
use crate::range::DEALT_BYTES;
use crate::serving::ROWS_PER_LEAF;
use crate::shares::HEADER_BYTES;
use crate::slots::SlotHash;
use crate::tree::{Arity, SENT_WORD_COUNT, Shape};
use crate::update::{PayloadHash, locate_payloads};
use crate::{Error, Party};

/// The largest catalog. Its model takes 18 GB, and the error of the sparsity check is about 2^26 / 2^63.
pub const MAX_CATALOG_ROWS: u32 = 1 << 26;
/// The levels of an update key below the leaves of a fetch key, from the bottom up.
const LOWER_ARITIES: [Arity; 3] = [Arity::Four, Arity::Four, Arity::Two];
const _: () =
    assert!(LOWER_ARITIES[0] as usize * LOWER_ARITIES[1] as usize * LOWER_ARITIES[2] as usize == ROWS_PER_LEAF);

/// The row count and the slot hash, which phones and both operators must agree on. Cheap to clone.
#[derive(Clone)]
pub struct Catalog(Arc<Parameters>);

struct Parameters {
    row_count: u32,
    slot_hash: SlotHash,
    update_shape: Shape,
    leaf_order: LeafOrder,
    payload_hash: PayloadHash,
    fetch_shape: Shape,
}

impl Catalog {
    /// Describes a catalog of `row_count` rows. `slot_seed` is public, random and fixed for the deployment.
    pub fn new(row_count: u32, slot_seed: [u8; 32]) -> Result<Self, Error> {
        if !(1..=MAX_CATALOG_ROWS).contains(&row_count) {
            return Err(Error::InvalidRowCount(row_count));
        }
        Ok(Self(Arc::new(Parameters {
            row_count,
            slot_hash: SlotHash::new(&slot_seed),
            update_shape: Shape::new(row_count as usize, &LOWER_ARITIES),
            leaf_order: LeafOrder::new(row_count, &slot_seed),
            payload_hash: PayloadHash::new(row_count, &slot_seed),
            fetch_shape: Shape::new((row_count as usize).div_ceil(ROWS_PER_LEAF), &[]),
        })))
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> u32 {
        self.0.row_count
    }

    /// Returns the size of an update key's public share.
    pub fn update_public_bytes(&self) -> usize {
        let payload_bytes = locate_payloads(self, 0).count_packed_bytes();
        HEADER_BYTES + self.update_shape().count_packed_bytes(SENT_WORD_COUNT) + size_of::<Nonce>() + payload_bytes
    }

    /// Returns the size of the secret share of an update key for `party`. Only the checks need more than its root.
    pub fn update_secret_bytes(&self, party: Party) -> usize {
        match party {
            Party::Leader => size_of::<Seed>() + PROOF_BYTES + DEALT_BYTES,
            Party::Helper => size_of::<Seed>(),
        }
    }

    /// Returns the size of a fetch key's public share.
    pub fn fetch_public_bytes(&self) -> usize {
        self.locate_shared_levels().end + SELECTION_WORDS.count_packed_bytes()
    }

    /// Returns the bytes of a public share that hold the levels of a [`SessionTree`](crate::SessionTree). They are
    /// the same in its fetch key and its update key, and follow the 16-byte nonce that identifies the tree.
    pub fn locate_shared_levels(&self) -> Range<usize> {
        HEADER_BYTES..HEADER_BYTES + self.fetch_shape().count_packed_bytes(SENT_WORD_COUNT)
    }

    /// Returns the size of either secret share of a fetch key.
    pub fn fetch_secret_bytes(&self) -> usize {
        size_of::<Seed>()
    }

    /// Returns the size of an answer to a fetch.
    pub fn fetch_answer_bytes(&self) -> usize {
        Answer::FOLDED_BYTES
    }

    pub(crate) fn slot_hash(&self) -> &SlotHash {
        &self.0.slot_hash
    }

    pub(crate) fn get_leaf_order(&self) -> &LeafOrder {
        &self.0.leaf_order
    }

    pub(crate) fn get_payload_hash(&self) -> &PayloadHash {
        &self.0.payload_hash
    }

    pub(crate) fn update_shape(&self) -> &Shape {
        &self.0.update_shape
    }

    pub(crate) fn fetch_shape(&self) -> &Shape {
        &self.0.fetch_shape
    }
}

impl fmt::Debug for Catalog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Catalog").field("row_count", &self.row_count()).finish_non_exhaustive()
    }
}
