//! What `duet demo`, `duet train`, `duet recommend` and `duet leakage` share.

mod arguments;
mod cluster;
mod display;
mod output;

pub use self::arguments::{FileArguments, Objective, PlanArguments};
pub use self::cluster::ClusterBackend;
pub use self::display::{ProgressDisplay, print_plan};
pub use self::output::{REPORT_FILE_NAME, ROWS_FILE_NAME, TRACKS_FILE_NAME, TrainedSettings};
