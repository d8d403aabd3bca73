//! The layout of a stored serving shard.

use anyhow::{Context, Result};
use duet_dpf::{SERVING_ROW_BYTES, ServingRow};

/// Returns the `row_count` rows of a serving shard, and the bytes of the guard's state.
pub(crate) fn split_serving_shard(bytes: &[u8], row_count: usize) -> Result<(&[ServingRow], &[u8])> {
    let parts = bytes.split_at_checked(row_count * SERVING_ROW_BYTES);
    let (rows, trailer) =
        parts.with_context(|| format!("a serving shard has {} bytes, too few for {row_count} rows", bytes.len()))?;
    Ok((bytemuck::cast_slice(rows), trailer))
}
