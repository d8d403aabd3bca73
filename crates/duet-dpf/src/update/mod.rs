//! Update keys: one leaf for each row, expanded to additive shares of its lanes and of their checksum.

mod accumulator;
mod basis;
mod batch;
mod evaluator;
mod forests;
mod generate;
mod key;
mod layout;
mod legacy;
mod payload;
mod payload_slots;
mod verify;

pub use accumulator::Accumulator;
pub(crate) use basis::{BASIS_BYTES, BasisSolver};
pub use evaluator::Evaluator;
pub(crate) use forests::{GRAPH_COUNT, assign_payloads, list_free_trees};
pub use generate::{corrupt_update, generate_compact_update, generate_update, generate_update_from_totals};
pub(crate) use key::KeySecrets;
pub use key::UpdateKey;
pub use layout::Layout;
pub use legacy::LegacyUpdateKey;
pub(crate) use payload::{
    HEAD_BLOCK, LEAF_BLOCKS, PAYLOAD_BYTES, PLANE_BLOCKS, SCALAR_OFFSETS, TAIL_BLOCK, locate_payloads,
};
pub(crate) use payload_slots::PayloadHash;
pub use verify::verify_update;
