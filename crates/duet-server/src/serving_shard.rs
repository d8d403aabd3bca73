//! The layout of a stored serving shard.

use anyhow::{Context, Result};
use duet_dpf::{Row, SERVING_ROW_BYTES, ServingRow};
use duet_model::TrackStatus;
use duet_protocol::Version;

/// Returns the `row_count` rows of a serving shard, and the bytes of the guard's state.
pub(crate) fn split_serving_shard(bytes: &[u8], row_count: usize) -> Result<(&[ServingRow], &[u8])> {
    let parts = bytes.split_at_checked(row_count * SERVING_ROW_BYTES);
    let (rows, trailer) =
        parts.with_context(|| format!("a serving shard has {} bytes, too few for {row_count} rows", bytes.len()))?;
    Ok((bytemuck::cast_slice(rows), trailer))
}

/// Returns the status of an exact `row` of a `version` without serving shards, before its assignment. Only version 0 can have
/// imported statuses: in a later one, uploads may have changed that lane.
pub(crate) fn derive_status(version: Version, row: &Row) -> TrackStatus {
    if version == Version(0) { TrackStatus::from_imported_row(row) } else { TrackStatus::Active }
}
