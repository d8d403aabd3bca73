//! Update keys: one leaf for each row, expanded to additive shares of its lanes and of their checksum.

mod accumulator;
mod evaluator;
mod generate;
mod key;
mod layout;
mod legacy;
mod payload;

pub use accumulator::Accumulator;
pub use evaluator::Evaluator;
pub use generate::{corrupt_update, generate_update, generate_update_from_totals};
pub use key::UpdateKey;
pub use layout::Layout;
pub use legacy::LegacyUpdateKey;
pub(crate) use payload::{HEAD_BLOCK, LEAF_BLOCKS, PAYLOAD_BYTES, PLANE_BLOCKS, TAIL_BLOCK};
