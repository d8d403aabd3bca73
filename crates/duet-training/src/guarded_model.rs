//! What the operators do with a round's sums, for a whole model in memory.

use std::borrow::Cow;

use duet_dpf::serve_row;
use duet_model::{CheckPeriod, Findings, Guard, GuardOptions, GuardState, MARK_LANE, Row, RowAssignment, TrackStatus};
use duet_protocol::Parameters;
use rayon::prelude::*;

/// One version of the model.
#[derive(Clone)]
pub(crate) struct GuardedModel {
    pub rows: Vec<Row>,
    /// What the guard found in the round that produced this version.
    pub findings: Findings,
    /// The first row and the guard's state of each shard. Shards select their own checked rows, so they are those of a cluster.
    shards: Vec<(u32, GuardState)>,
}

/// What a round adds to a version.
pub(crate) struct RoundTotal {
    pub round: u64,
    pub upload_count: u32,
    pub has_unchecked_uploads: bool,
    pub sums: Vec<Row>,
}

impl GuardedModel {
    pub fn new(rows: Vec<Row>) -> Self {
        Self { rows, findings: Findings::default(), shards: Vec::new() }
    }

    /// Returns the next version. Its rows take the memory of `total.sums`. `parameters` are those in force.
    pub fn apply_round(&self, parameters: &Parameters, total: RoundTotal) -> Self {
        let (mut next, base_rows) = (Self::new(total.sums), self.compute_corrected_rows());
        let options = GuardOptions {
            catalog_rows: parameters.catalog_rows,
            max_staleness: parameters.max_staleness,
            checks_every_row: parameters.is_every_row_checked(),
            has_unchecked_uploads: total.has_unchecked_uploads,
        };
        if let Some(guard) = Guard::from_settings(&parameters.learning, options) {
            let inspect_shard = |shard_index: u32| {
                let range = parameters.get_shard_rows(shard_index);
                let mut state =
                    self.shards.get(shard_index as usize).map(|(_, state)| state.clone()).unwrap_or_default();
                let mut check = guard
                    .start_round(&mut state, total.round, total.upload_count, range.len())
                    .with_quality_row(parameters.options.quality_row, range.clone());
                for (offset, index) in (0..).zip(range.start as usize..range.end as usize) {
                    check.inspect_row(offset, &base_rows[index], &next.rows[index]);
                }
                (check.finish(), range.start, state)
            };
            let results: Vec<_> = (0..parameters.get_shard_count()).into_par_iter().map(inspect_shard).collect();
            for (findings, first_row, state) in results {
                next.add_findings(findings, first_row);
                next.shards.push((first_row, state));
            }
        }
        next.rows.par_iter_mut().zip(&*base_rows).for_each(|(row, base_row)| add_lanes(row, base_row));
        next
    }

    /// Returns the rows without the changes that the guard has marked in them.
    pub fn compute_corrected_rows(&self) -> Cow<'_, [Row]> {
        let mut rows = Cow::from(&self.rows);
        if !self.findings.reversals.is_empty() {
            add_update(rows.to_mut(), &self.findings.reversals);
        }
        rows
    }

    /// Returns the indices at which [`Self::fetch_row`] may differ from that of `other`.
    pub fn list_changed_rows(&self, other: &Self) -> Vec<u32> {
        let is_changed = |index: &u32| {
            self.rows[*index as usize] != other.rows[*index as usize]
                || [self, other].iter().any(|model| model.findings.marks.contains_key(index))
        };
        (0..self.rows.len() as u32).into_par_iter().filter(is_changed).collect()
    }

    /// Returns the public checked rows of `version`, which is this one or an admissible earlier one.
    pub fn list_checked_rows(&self, version: u64) -> Vec<u32> {
        let period = CheckPeriod::from_version(version);
        let shards = self.shards.iter().map(|(first_row, state)| (first_row, state.get_checked_rows(period)));
        shards.flat_map(|(first_row, offsets)| offsets.iter().map(move |offset| first_row + offset)).collect()
    }

    fn add_findings(&mut self, Findings { reversals, suspects, marks, quality }: Findings, first_row: u32) {
        self.findings.quality = self.findings.quality.or(quality);
        self.findings.reversals.extend(reversals.into_iter().map(|(offset, lanes)| (first_row + offset, lanes)));
        self.findings.marks.extend(marks.into_iter().map(|(offset, mark)| (first_row + offset, mark)));
        for (version, offsets) in suspects {
            self.findings.suspects.entry(version).or_default().extend(offsets.iter().map(|offset| first_row + offset));
        }
    }

    /// Returns the row `index` as a phone fetches it.
    pub fn fetch_row(&self, index: u32, assignment: RowAssignment) -> Row {
        let mut row = serve_row(&self.rows[index as usize]);
        row[MARK_LANE] = self.findings.marks.get(&index).map_or(0, |mark| mark.encode().cast_signed());
        TrackStatus::Active.update_assignment(index, assignment).attach_to_row(row)
    }
}

/// Adds the lanes of each row of `update` to that row of `rows`.
pub(crate) fn add_update(rows: &mut [Row], update: &[(u32, Row)]) {
    update.iter().for_each(|(index, lanes)| add_lanes(&mut rows[*index as usize], lanes));
}

fn add_lanes(row: &mut Row, lanes: &Row) {
    row.iter_mut().zip(lanes).for_each(|(sum, lane)| *sum = sum.wrapping_add(*lane));
}
