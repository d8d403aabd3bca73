//! The file of `duet train --inject-update`.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use duet_model::{LANE_COUNT, Row};
use serde::Deserialize;

use crate::Plan;

/// One faulty phone's upload.
#[derive(Clone, Debug, PartialEq)]
pub struct InjectedUpdate {
    /// The round that includes it, from 0.
    pub round: u64,
    /// Distinct row indices, each with the lanes that are added to it.
    pub rows: Vec<(u32, Row)>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UpdateFile {
    round: u64,
    rows: BTreeMap<String, Vec<i32>>,
}

impl InjectedUpdate {
    /// Parses `{"round": 40, "rows": {"TRACK_ID": [68 integers]}}`, and checks that a phone could upload it in `plan`.
    pub fn parse(json: &str, plan: &Plan) -> Result<Self> {
        let UpdateFile { round, rows } = serde_json::from_str(json)?;
        let (round_count, max_row_count) = (plan.schedule.rounds.len() as u64, duet_dpf::MAX_ROWS);
        ensure!(round < round_count, "round is {round}, but the run has {round_count} rounds, numbered from 0");
        ensure!(rows.len() <= max_row_count, "there are {} rows, but an upload holds {max_row_count}", rows.len());
        let indices: HashMap<&String, u32> = plan.dataset.track_ids.iter().zip(0..).collect();
        let convert_row = |(track_id, lanes): (&String, &Vec<i32>)| {
            let index = indices.get(track_id).with_context(|| format!("track {track_id:?} has no training rating"))?;
            let row = Row::try_from(lanes.as_slice()).ok();
            let describe_length = || format!("track {track_id:?} has {} integers, expected {LANE_COUNT}", lanes.len());
            Ok((*index, row.with_context(describe_length)?))
        };
        Ok(Self { round, rows: rows.iter().map(convert_row).collect::<Result<_>>()? })
    }
}
