//! Moves the values of consecutive rows from one state to the end of another, when the bounds of shards change.

use std::collections::BTreeMap;
use std::ops::Range;

/// The source's rows `indices` follow the first `row_count` rows of the target.
pub(super) struct Splice {
    pub indices: Range<u32>,
    pub row_count: u32,
}

impl Splice {
    /// Returns the target's index of the source's row `index`, if that row moves.
    pub fn map_index(&self, index: u32) -> Option<u32> {
        self.indices.contains(&index).then(|| index - self.indices.start + self.row_count)
    }

    /// Appends the values of a vector that has one for each row. A vector without values stays so.
    pub fn append_values<T: Copy>(&self, target: &mut Vec<T>, source: &[T]) {
        if target.len() == self.row_count as usize {
            target.extend(source.iter().skip(self.indices.start as usize).take(self.indices.len()));
        }
    }

    pub fn append_entries<T: Copy>(&self, target: &mut BTreeMap<u32, T>, source: &BTreeMap<u32, T>) {
        target.extend(source.iter().filter_map(|(&index, &value)| Some((self.map_index(index)?, value))));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use crate::{ACTIVITY_LANE, COUNT_LANE, Findings, Guard, GuardOptions, GuardState, LANE_COUNT, Row, Settings};

    const ROW_COUNT: u32 = 120;

    /// Advances `state`, which covers `rows`, by a round with surges and with sums that are reversed.
    fn run_round(state: &mut GuardState, rows: Range<u32>, round: u64) -> Findings {
        let options =
            GuardOptions { catalog_rows: 1, max_staleness: 2, checks_every_row: false, has_unchecked_uploads: true };
        let guard = Guard::from_settings(&Settings::default(), options).unwrap();
        let mut check = guard.start_round(state, round, 1000, rows.len());
        for row in rows.clone() {
            let (mut rng, mut sum): (_, Row) =
                (ChaCha8Rng::seed_from_u64(round << 32 | u64::from(row)), [0; LANE_COUNT]);
            (sum[ACTIVITY_LANE], sum[COUNT_LANE]) = ([1, 5, 5, 900][rng.random_range(0..4)], 1);
            sum[0] = if rng.random_bool(0.05) { i32::MAX } else { 0 };
            check.inspect_row(row - rows.start, &[0; LANE_COUNT], &sum);
        }
        check.finish()
    }

    fn run_rounds(rows: Range<u32>) -> GuardState {
        let mut state = GuardState::default();
        (0..10).for_each(|round| _ = run_round(&mut state, rows.clone(), round));
        state
    }

    #[test]
    fn a_state_that_is_cut_from_two_others_equals_the_one_that_always_had_its_rows() {
        for seed in 0..20 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let boundary = rng.random_range(1..ROW_COUNT);
            let (start, end) = (rng.random_range(0..boundary), rng.random_range(boundary + 1..=ROW_COUNT));
            let mut state = GuardState::default();
            state.append_rows(0, &run_rounds(0..boundary), start..boundary);
            state.append_rows(boundary - start, &run_rounds(boundary..ROW_COUNT), 0..end - boundary);
            let mut expected = run_rounds(start..end);
            assert_eq!(state, expected, "seed={seed}");
            // Rows that a growth has appended start without a history.
            assert_eq!(run_round(&mut state, start..end + 9, 10), run_round(&mut expected, start..end + 9, 10));
        }
    }
}
