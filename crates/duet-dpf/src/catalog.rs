//! The public parameters of a deployment, and the message sizes that follow from them.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::fetch::{Answer, SELECTION_WORDS};
use crate::positions::LeafOrder;
use crate::prg::{Nonce, Seed};
use crate::proof::PROOF_BYTES;
use crate::range::DEALT_BYTES;
use crate::sections::Sections;
use crate::serving::ROWS_PER_LEAF;
use crate::shares::HEADER_BYTES;
use crate::slots::SlotHash;
use crate::tree::{Arity, Packing, Shape};
use crate::update::{BASIS_BYTES, PayloadHash, locate_payloads};
use crate::{CatalogRange, Error, Party};

/// The largest catalog. Its model takes 18 GB, and the error of the sparsity check is about 2^26 / 2^63.
pub const MAX_CATALOG_ROWS: u32 = 1 << 26;
/// The levels of an update key below the leaves of a fetch key, from the bottom up.
const LOWER_ARITIES: [Arity; 3] = [Arity::Four, Arity::Four, Arity::Two];
const _: () =
    assert!(LOWER_ARITIES[0] as usize * LOWER_ARITIES[1] as usize * LOWER_ARITIES[2] as usize == ROWS_PER_LEAF);

/// The rows, their sections and the slot hash, which phones and both operators must agree on. Cheap to clone.
#[derive(Clone)]
pub struct Catalog(Arc<Parameters>);

struct Parameters {
    sections: Sections,
    slot_hash: SlotHash,
    update_shape: Shape,
    leaf_order: LeafOrder,
    payload_hash: PayloadHash,
    fetch_shape: Shape,
}

impl Catalog {
    /// Describes a catalog of `row_count` rows in one section. `slot_seed` is public, random and fixed for the deployment.
    pub fn new(row_count: u32, slot_seed: [u8; 32]) -> Result<Self, Error> {
        Self::with_sections(row_count, MAX_CATALOG_ROWS, slot_seed)
    }

    /// Describes a catalog whose rows are permuted within sections of `section_rows`. The last also has the remainder.
    ///
    /// `section_rows` is a power of two from [`TILE_ROWS`](crate::TILE_ROWS). A catalog of 65,536 rows or more needs at
    /// least 65,536, and one above 46,137,344 rows twice that.
    pub fn with_sections(row_count: u32, section_rows: u32, slot_seed: [u8; 32]) -> Result<Self, Error> {
        if !(1..=MAX_CATALOG_ROWS).contains(&row_count) {
            return Err(Error::InvalidRowCount(row_count));
        }
        let update_shape = Shape::new(row_count as usize, &LOWER_ARITIES);
        let sections = Sections::new(row_count, section_rows, update_shape.count_leaves_per_node(0))?;
        Ok(Self(Arc::new(Parameters {
            sections,
            slot_hash: SlotHash::new(&slot_seed),
            update_shape,
            leaf_order: LeafOrder::new(sections, &slot_seed),
            payload_hash: PayloadHash::new(sections, &slot_seed),
            fetch_shape: Shape::new((row_count as usize).div_ceil(ROWS_PER_LEAF), &[]),
        })))
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> u32 {
        self.0.sections.row_count
    }

    /// Returns the number of rows in each section but the last.
    pub fn section_rows(&self) -> u32 {
        self.0.sections.section_rows
    }

    /// Returns the number of sections, which is the most ranges that the catalog can be divided into.
    pub fn count_sections(&self) -> u32 {
        self.0.sections.count_sections()
    }

    /// Divides the sections evenly into `range_count` ranges, but at least one and at most one for each section.
    pub fn split_rows(&self, range_count: u32) -> Vec<Range<u32>> {
        let (section_count, range_count) = (self.count_sections(), range_count.clamp(1, self.count_sections()));
        // Rounding up gives the last range, which has the remainder, the smaller number of sections.
        let get_start = |index: u32| (index * section_count).div_ceil(range_count);
        (0..range_count).map(|index| self.0.sections.locate_rows(get_start(index)..get_start(index + 1))).collect()
    }

    /// Returns the range of `rows`, which must be one or more whole sections.
    pub fn select_range(&self, rows: Range<u32>) -> Result<CatalogRange, Error> {
        if !self.0.sections.is_range(&rows) {
            return Err(Error::InvalidRange { rows, row_count: self.row_count(), section_rows: self.section_rows() });
        }
        Ok(CatalogRange { catalog: self.clone(), rows })
    }

    /// Returns the size of an update key's public share.
    pub fn update_public_bytes(&self) -> usize {
        let payload_bytes = locate_payloads(self, 0).count_packed_bytes();
        HEADER_BYTES + self.update_shape().count_packed_bytes(Packing::Coded) + size_of::<Nonce>() + payload_bytes
    }

    /// Returns the size of the public share of a [compact](crate::generate_compact_update) update key.
    pub fn count_compact_public_bytes(&self) -> usize {
        HEADER_BYTES + self.update_shape().count_packed_bytes(Packing::Compact) + size_of::<Nonce>() + BASIS_BYTES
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
        HEADER_BYTES..HEADER_BYTES + self.fetch_shape().count_packed_bytes(Packing::Coded)
    }

    /// Returns the size of either secret share of a fetch key.
    pub fn fetch_secret_bytes(&self) -> usize {
        size_of::<Seed>()
    }

    /// Returns the size of an answer to a fetch.
    pub fn fetch_answer_bytes(&self) -> usize {
        Answer::FOLDED_BYTES
    }

    pub(crate) fn get_sections(&self) -> Sections {
        self.0.sections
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
        formatter
            .debug_struct("Catalog")
            .field("row_count", &self.row_count())
            .field("section_rows", &self.section_rows())
            .finish_non_exhaustive()
    }
}
