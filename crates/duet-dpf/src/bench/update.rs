//! Times the passes over update keys, and both checks.

use std::collections::HashMap;
use std::sync::Arc;

use super::{Benchmark, PARTIES, Phone, Samples, UPDATE_KEY_COUNT, list_repetitions, verify_result};
use crate::{
    Accumulator, CheckState, CheckedRows, Error, Layout, Party, RangeChallenge, RangeLimits, RowTotal, Sign, TILE_ROWS,
    UpdateKey, Width, combine_totals,
};

/// The benchmark's rows are within these limits.
pub(super) const LIMITS: RangeLimits =
    RangeLimits { embedding_norm: 8 << 16, bias: 1 << 16, count: 1 << 16, activity: 1 << 16 };
/// One row in this many is checked publicly.
const PUBLIC_ROW_PERIOD: usize = 64;

/// Returns the checked rows of a large catalog.
pub(super) fn choose_typical_checked_rows(row_count: u32) -> CheckedRows {
    CheckedRows::Sampled { public_rows: (0..row_count).step_by(PUBLIC_ROW_PERIOD).collect() }
}

/// Returns the width of `row` in a typical first pass.
pub(super) fn choose_typical_width(row: usize) -> Option<Width> {
    Some(match row % 1000 {
        0 => Width::Bits32,
        1..=65 => Width::Bits16,
        _ => Width::Bits8,
    })
}

/// Returns the width of `row` in a further pass.
pub(super) fn choose_sparse_width(row: usize) -> Option<Width> {
    row.is_multiple_of(100).then_some(Width::Bits32)
}

impl Benchmark<'_> {
    /// Times a first pass if `layout` selects every row, and a further pass otherwise. Without `checked_rows` it has no
    /// range check.
    pub(super) fn measure_pass(&self, layout: &Arc<Layout>, checked_rows: Option<&CheckedRows>) -> Samples {
        let range_challenge = self.create_range_challenge(checked_rows);
        let is_first_pass = !layout.get_widths().contains(&None);
        let challenge = is_first_pass.then(|| self.evaluator.prepare_challenge(&rand::random()));
        let create_accumulator =
            || Accumulator::new(layout.clone()).map_err(|_| Error::OutOfMemory { row_count: self.row_count() });
        let mut accumulators = [create_accumulator()?, create_accumulator()?];
        // A worker reuses its accumulators' pages, so they are mapped before the timing.
        accumulators.iter_mut().for_each(|accumulator| accumulator.as_bytes_mut().fill(0));
        let (mut samples, mut expected) = (Vec::new(), HashMap::new());
        for _ in list_repetitions() {
            self.time_both_parties(&mut samples, |party, keys| {
                let accumulator = &mut accumulators[party as usize];
                let Some(challenge) = &challenge else {
                    return self.evaluator.accumulate(keys, Sign::Plus, accumulator).map(|()| Vec::new());
                };
                self.evaluator.check_keys(challenge, &attach_challenge(keys, &range_challenge), Some(accumulator))
            })?;
            for &(row, lanes) in self.phones[..UPDATE_KEY_COUNT].iter().flat_map(|phone| &phone.rows) {
                let Some(width) = layout.get_widths()[row as usize] else { continue };
                let mut addend = Vec::new();
                RowTotal::new(lanes).encode(width, &mut addend);
                let total = expected.entry(row).or_insert_with(|| vec![0; addend.len()]);
                combine_totals(&[Some(width)], total, Sign::Plus, &addend)?;
            }
        }
        verify_totals(&accumulators, &expected)?;
        Ok(samples)
    }

    pub(super) fn measure_checks(&self, checked_rows: Option<&CheckedRows>) -> Samples {
        let range_challenge = self.create_range_challenge(checked_rows);
        let challenge = self.evaluator.prepare_challenge(&rand::random());
        // The first call builds a table.
        self.evaluator.check_keys(&challenge, &[], None)?;
        let mut samples = Vec::new();
        for _ in list_repetitions() {
            self.time_both_parties(&mut samples, |_, keys| {
                self.evaluator.check_keys(&challenge, &attach_challenge(keys, &range_challenge), None)
            })?;
        }
        Ok(samples)
    }

    fn create_range_challenge(&self, checked_rows: Option<&CheckedRows>) -> RangeChallenge {
        let (limits, checked_rows) = (checked_rows.and(Some(LIMITS)), checked_rows.unwrap_or(&CheckedRows::All));
        RangeChallenge::new(self.evaluator.catalog(), &rand::random(), limits, checked_rows)
    }

    /// Times the decoding of a batch and `evaluate` for each party, and half of the messages of the checks that it starts.
    fn time_both_parties(
        &self,
        samples: &mut Vec<f64>,
        mut evaluate: impl FnMut(Party, &[&UpdateKey]) -> Result<Vec<CheckState>, Error>,
    ) -> Result<(), Error> {
        let [leader, helper] = PARTIES.map(|party| {
            let decode_key = |Phone { update, .. }: &Phone| {
                UpdateKey::decode(self.evaluator.catalog(), party, &update.public_share, update.secret_share(party))
            };
            self.time_per_row(UPDATE_KEY_COUNT, samples, || {
                let keys: Result<Vec<_>, _> = self.phones[..UPDATE_KEY_COUNT].iter().map(decode_key).collect();
                keys.and_then(|keys| evaluate(party, &Vec::from_iter(&keys)))
            })
        });
        let is_valid = |(leader, helper): (CheckState, CheckState)| {
            leader.finish(&helper.opening()) == helper.finish(&leader.opening())
                && leader.answer_choices(&helper.create_choices()).is_ok_and(|answer| helper.verify_answer(&answer))
        };
        let (mut states, mut message_samples) = (leader?.into_iter().zip(helper?), Vec::new());
        let are_valid =
            self.time_per_row(PARTIES.len() * UPDATE_KEY_COUNT, &mut message_samples, || states.all(is_valid));
        samples.iter_mut().rev().take(PARTIES.len()).for_each(|sample| *sample += message_samples[0]);
        verify_result("check", are_valid)
    }
}

fn attach_challenge<'a>(
    keys: &[&'a UpdateKey],
    challenge: &'a RangeChallenge,
) -> Vec<(&'a UpdateKey, &'a RangeChallenge)> {
    keys.iter().map(|&key| (key, challenge)).collect()
}

/// Fails unless the leader's totals minus the helper's are `expected`, and zero in all other rows.
fn verify_totals([leader, helper]: &[Accumulator; 2], expected: &HashMap<u32, Vec<u8>>) -> Result<(), Error> {
    for (first_row, widths) in (0..).step_by(TILE_ROWS).zip(leader.get_layout().get_widths().chunks(TILE_ROWS)) {
        let rows = first_row..first_row + widths.len() as u32;
        let (mut opened, mut expected_bytes) = (leader.read_totals(rows.clone()), Vec::new());
        combine_totals(widths, &mut opened, Sign::Minus, &helper.read_totals(rows.clone()))?;
        for (row, width) in rows.zip(widths) {
            match expected.get(&row) {
                Some(total) => expected_bytes.extend_from_slice(total),
                None => expected_bytes.resize(expected_bytes.len() + width.map_or(0, Width::get_total_bytes), 0),
            }
        }
        verify_result("update", opened == expected_bytes)?;
    }
    Ok(())
}
