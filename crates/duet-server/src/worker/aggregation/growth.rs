//! Computes a shard of a larger catalog. Each shard of the preceding version that holds any of its rows is first taken
//! through the growth's round, which has no uploads, so its reversal and its histories advance as in any other round.

use std::sync::Arc;

use anyhow::Result;
use duet_control::aggregation::WidthHistory;
use duet_control::{BaseShard, GrowthInputs};
use duet_dpf::{LANE_COUNT, ROW_BYTES, Row, ServingRow};
use duet_model::{GramSums, GuardState, Rule, TrackStatus};
use duet_protocol::{Geometry, Round, UpdatePart};

use super::shard::{ComputedShard, ShardUpdater, encode_blobs};
use crate::serving_shard::split_serving_shard;
use crate::worker::compute::{Compute, Priority};

/// The first rows of a new shard.
#[derive(Default)]
struct PartialShard {
    rows: Vec<Row>,
    serving_rows: Vec<ServingRow>,
    guard_state: Option<GuardState>,
    next_reversal: UpdatePart,
    has_memory_error: bool,
}

/// Returns the shard `index` of the version that `round` produces.
pub(super) async fn grow_shard(
    updater: &Arc<ShardUpdater>,
    compute: &Compute,
    (round, index, BaseShard { next_rule: rule, assignment, .. }): (Round, u32, BaseShard),
    inputs: &GrowthInputs,
) -> Result<ComputedShard> {
    let (geometry, mut shard) = (inputs.geometry, PartialShard::default());
    for &(source_index, base) in &inputs.sources {
        let (history, source_inputs) = tokio::try_join!(
            updater.load_history(round, source_index, base),
            updater.load_inputs(round, source_index, base)
        )?;
        let append = move |updater: &ShardUpdater| {
            let source = updater.compute_shard((source_index, rule), source_inputs, history, |_| [0; _])?;
            shard.append_rows(
                (geometry, index),
                (updater.identity.deployment.get_geometry(), source_index),
                &source,
            )?;
            anyhow::Ok(shard)
        };
        shard = compute.run_with(updater, Priority::Publication, append).await?;
    }
    let finish = move |updater: &ShardUpdater| {
        let PartialShard { mut rows, mut serving_rows, guard_state, next_reversal, has_memory_error } = shard;
        let (row_count, zero_row) = (geometry.get_shard_rows(index).len(), [0; LANE_COUNT]);
        rows.resize(row_count, zero_row);
        let new_rows = geometry.get_shard_rows(index).skip(serving_rows.len()).map(|row_index| {
            let mut row = ServingRow::new(&zero_row, WidthHistory::decode([0; 3]).encode());
            row.set_status(TrackStatus::Active.update_assignment(row_index, assignment) as u8);
            row
        });
        serving_rows.extend(new_rows);
        let settings = &updater.identity.deployment.get_parameters().learning;
        let sum_gram = || Arc::new(GramSums::from_rows(settings, serving_rows.iter().map(|row| row.decode())));
        let gram_sums = (rule == Rule::Ranking).then(sum_gram);
        let trailer = guard_state.map(|state| state.encode()).unwrap_or_default();
        let blobs = encode_blobs((round.get_output_version(), index), rows, (serving_rows, trailer), &next_reversal);
        ComputedShard { blobs, gram_sums, quality: None, is_correct: !has_memory_error }
    };
    Ok(compute.run_with(updater, Priority::Publication, finish).await)
}

impl PartialShard {
    /// Appends the rows that the shard `index` of `geometry` shares with `source`, which is a shard of `source_geometry`.
    fn append_rows(
        &mut self,
        (geometry, index): (Geometry, u32),
        (source_geometry, source_index): (Geometry, u32),
        source: &ComputedShard,
    ) -> Result<()> {
        let (rows, source_rows) = (geometry.get_shard_rows(index), source_geometry.get_shard_rows(source_index));
        let offsets =
            rows.start.max(source_rows.start) - source_rows.start..rows.end.min(source_rows.end) - source_rows.start;
        let (start, end) = (offsets.start as usize, offsets.end as usize);
        let (serving_rows, trailer) = split_serving_shard(&source.blobs[1].1, source_rows.len())?;
        if !trailer.is_empty() {
            let state = GuardState::decode(trailer)?;
            self.guard_state.get_or_insert_default().append_rows(self.rows.len() as u32, &state, offsets);
        }
        self.serving_rows.extend(&serving_rows[start..end]);
        let row_bytes = source.blobs[0].1[start * ROW_BYTES..end * ROW_BYTES].chunks(ROW_BYTES);
        self.rows.extend(row_bytes.map(bytemuck::pod_read_unaligned::<Row>));
        if let Some((_, bytes)) = source.blobs.get(2) {
            let reversals = UpdatePart::decode(bytes, source_rows)?.rows;
            self.next_reversal.rows.extend(reversals.into_iter().filter(|(row_index, _)| rows.contains(row_index)));
        }
        self.has_memory_error |= !source.is_correct;
        Ok(())
    }
}
