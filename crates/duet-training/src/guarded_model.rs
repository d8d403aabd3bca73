//! What the operators do with a round's sums, for a whole model in memory.

use duet_dpf::serve_row;
use duet_model::{Findings, Guard, GuardState, MARK_LANE, Row};

/// One version of the model.
#[derive(Clone)]
pub(crate) struct GuardedModel {
    pub rows: Vec<Row>,
    /// What the guard found in the round that produced this version.
    pub findings: Findings,
    guard_state: GuardState,
}

impl GuardedModel {
    pub fn new(rows: Vec<Row>) -> Self {
        Self { rows, findings: Findings::default(), guard_state: GuardState::default() }
    }

    /// Returns the version after `round`, whose `upload_count` uploads add `sums` to the rows.
    pub fn apply_round(&self, guard: Option<Guard>, round: u64, upload_count: u32, sums: &[Row]) -> Self {
        let mut next = Self { guard_state: self.guard_state.clone(), ..Self::new(self.rows.clone()) };
        add_update(&mut next.rows, &self.findings.reversals);
        if let Some(guard) = guard {
            let mut check = guard.start_round(&mut next.guard_state, round, upload_count, sums.len());
            (0..).zip(next.rows.iter().zip(sums)).for_each(|(index, (row, sum))| check.inspect_row(index, row, sum));
            next.findings = check.finish();
        }
        next.rows.iter_mut().zip(sums).for_each(|(row, sum)| add_lanes(row, sum));
        next
    }

    /// Returns the row `index` as a phone fetches it.
    pub fn fetch_row(&self, index: u32) -> Row {
        let mut row = serve_row(&self.rows[index as usize]);
        row[MARK_LANE] = self.findings.marks.get(&index).map_or(0, |mark| mark.encode().cast_signed());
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
