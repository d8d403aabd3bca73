//! What the operators do with a round's sums, for a whole model in memory.

use duet_dpf::serve_row;
use duet_model::{Guard, GuardState, MARK_LANE, Row, Settings};

// The cluster guards each shard separately, and its shards consist of whole tiles.
const _: () = assert!(duet_dpf::TILE_ROWS.is_multiple_of(duet_model::GUARD_BLOCK_ROWS));

/// One version of the model.
#[derive(Clone)]
pub(crate) struct GuardedModel {
    pub rows: Vec<Row>,
    /// What the next round adds to each row that has just failed the guard.
    pub reversals: Vec<(u32, Row)>,
    guard_state: GuardState,
}

impl GuardedModel {
    pub fn new(rows: Vec<Row>) -> Self {
        Self { rows, reversals: Vec::new(), guard_state: GuardState::default() }
    }

    /// Returns the version after `round`, whose `upload_count` uploads add `sums` to the rows.
    pub fn apply_round(&self, settings: &Settings, round: u64, upload_count: u32, sums: &[Row]) -> Self {
        let mut next = Self { guard_state: self.guard_state.clone(), ..Self::new(self.rows.clone()) };
        add_update(&mut next.rows, &self.reversals);
        if let Some(guard) = Guard::from_settings(settings) {
            let mut check = guard.start_round(&mut next.guard_state, round, upload_count, sums.len());
            (0..).zip(next.rows.iter().zip(sums)).for_each(|(index, (row, sum))| check.inspect_row(index, row, sum));
            next.reversals = check.finish();
        }
        next.rows.iter_mut().zip(sums).for_each(|(row, sum)| add_lanes(row, sum));
        next
    }

    /// Returns the row `index` as a phone fetches it.
    pub fn fetch_row(&self, index: u32) -> Row {
        let mut row = serve_row(&self.rows[index as usize]);
        row[MARK_LANE] = self.guard_state.get_marks().get(&index).map_or(0, |mark| mark.encode().cast_signed());
        row
    }
}

/// Adds the lanes of each row of `update` to that row of `rows`.
pub(crate) fn add_update(rows: &mut [Row], update: &[(u32, Row)]) {
    update.iter().for_each(|(index, lanes)| add_lanes(&mut rows[*index as usize], lanes));
}

fn add_lanes(row: &mut Row, lanes: &Row) {
    row.iter_mut().zip(lanes).for_each(|(sum, lane)| *sum = sum.wrapping_add(*lane));
}
