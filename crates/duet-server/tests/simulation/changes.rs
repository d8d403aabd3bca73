//! Draws the co-signed changes that both administrators approve.

use std::collections::BTreeMap;
use std::time::Duration;

use duet_dpf::Row;
use duet_model::Rule;
use duet_protocol::{MutableParameters, ParameterOptions, Parameters};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::topology::{choose, draw_duration};
use crate::updates::draw_row_indices;

pub enum ChangeKind {
    Restore(BTreeMap<u32, Row>),
    SetParameters(MutableParameters),
}

pub struct PlannedChange {
    pub kind: ChangeKind,
    /// The earliest time at which each party approves the change.
    pub approval_times: [Duration; 2],
    /// Whether each party approves a change of its own until then, which the other never approves.
    pub is_disputed: bool,
}

/// Returns the changes of one run, in order. A third of the runs have none.
pub fn draw_changes(parameters: &Parameters) -> Vec<PlannedChange> {
    let draw_kind = || match rand::random_bool(0.7) {
        true => {
            let indices = draw_row_indices(parameters.catalog_rows).into_iter().chain([1]);
            ChangeKind::Restore(indices.map(|index| (index, rand::random())).collect())
        }
        false => {
            let (min_round_size, max_round_size) = (rand::random_range(1..=2), choose(&[2, 3, 100]));
            let is_epoch_fixed = parameters.learning.noise.is_some();
            let rounds_per_epoch =
                if is_epoch_fixed { parameters.learning.rounds_per_epoch } else { choose(&[1, 200]) };
            ChangeKind::SetParameters(MutableParameters {
                min_round_size,
                max_round_size,
                rounds_per_epoch,
                options: ParameterOptions { checks_every_row: Some(rand::random()), ..parameters.options },
                ..parameters.into()
            })
        }
    };
    let draw_change = |_| PlannedChange {
        kind: draw_kind(),
        approval_times: [(); 2].map(|()| draw_duration(0..25_000)),
        is_disputed: rand::random(),
    };
    let mut changes = (0..choose(&[0, 0, 1, 4])).map(draw_change).collect();
    insert_growths(parameters, &mut changes);
    changes
}

/// Inserts one or two growths into a third of the runs. They follow from the deployment's seed, so they change no other draw.
fn insert_growths(first_parameters: &Parameters, changes: &mut Vec<PlannedChange>) {
    let mut rng = ChaCha8Rng::seed_from_u64(first_parameters.seed);
    let (mut remaining_count, mut parameters) = ([0, 0, 0, 0, 1, 2][rng.random_range(0..6)], first_parameters.clone());
    // The time to build an index grows with the square of a small catalog.
    let max_step = if parameters.learning.rule == Rule::Ranking { 200 } else { 1500 };
    let mut index = 0;
    while index < changes.len() || remaining_count > 0 {
        if remaining_count > 0 && (index == changes.len() || rng.random()) {
            let added_count = [1, rng.random_range(1..=max_step), max_step][rng.random_range(0..3)];
            let growth = parameters.grow_catalog(parameters.catalog_rows + added_count, Some(1024));
            let approval_times = [(); 2].map(|()| Duration::from_millis(rng.random_range(0..25_000)));
            let kind = ChangeKind::SetParameters(growth);
            changes.insert(index, PlannedChange { kind, approval_times, is_disputed: rng.random() });
            (parameters, remaining_count) = (parameters.apply_changes(Some(growth)), remaining_count - 1);
        }
        match &mut changes[index].kind {
            ChangeKind::Restore(rows) if parameters.catalog_rows > first_parameters.catalog_rows => {
                rows.insert(parameters.catalog_rows - 1, rng.random());
            }
            ChangeKind::Restore(_) => {}
            ChangeKind::SetParameters(changed) => {
                changed.options.section_rows = parameters.options.section_rows;
                changed.options.grown_catalog_rows = parameters.options.grown_catalog_rows;
                parameters = parameters.apply_changes(Some(*changed));
            }
        }
        index += 1;
    }
}
