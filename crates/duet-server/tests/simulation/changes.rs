//! Draws the co-signed changes that both administrators approve.

use std::collections::BTreeMap;
use std::time::Duration;

use duet_dpf::Row;
use duet_protocol::{MutableParameters, ParameterOptions, Parameters};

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

/// Returns the changes of one run, in order. Half of the runs have none.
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
    (0..choose(&[0, 0, 1, 4])).map(draw_change).collect()
}
