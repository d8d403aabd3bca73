//! The files of `duet train` that other commands read.

use std::path::Path;

use anyhow::Result;
use duet_config::files::read_json;
use duet_model::{MAX_UNIT, Settings};

pub const ROWS_FILE_NAME: &str = "model.npy";
pub const REPORT_FILE_NAME: &str = "report.json";
pub const TRACKS_FILE_NAME: &str = "tracks.json";

/// The part of a report that says how to use the rows beside it.
#[derive(serde::Deserialize)]
pub struct TrainedSettings {
    /// The settings under which the rows decode.
    pub settings: Settings,
    /// Whether the ratings were the logarithms of the file's values.
    #[serde(default)]
    pub log_transform: bool,
}

impl TrainedSettings {
    /// Reads the report at `path`.
    pub fn read_report(path: &Path) -> Result<Self> {
        let report: Self = read_json(path)?;
        Ok(Self { settings: Settings { unit: MAX_UNIT, ..report.settings }, ..report })
    }
}
