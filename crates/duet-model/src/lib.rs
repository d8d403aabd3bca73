//! The model that Duet trains, and everything that a phone computes from it.
//!
//! The operators only add updates, so a [`Row`] stores sums and the phone decodes them after fetching. Under either
//! built-in [`Rule`], a training session is [`select_rows`], a private fetch of the selected rows, [`train`], an upload,
//! and [`Participation::record_ack`]. A [`Predictor`] predicts and ranks.
//! The operators run the [`Guard`] on each round's sums.

mod calibration;
mod conversion;
mod cover;
mod device_counts;
mod differential_privacy;
mod disclosure;
mod gram;
mod guard;
mod library;
mod limits;
mod linear;
mod listener;
mod mark;
#[cfg(feature = "noise")]
mod noise;
mod participation;
mod predictor;
mod quality;
mod ranking;
mod ranking_row;
mod regression;
mod rescaling;
mod row;
mod rule;
mod scorer;
mod seed;
mod session;
mod settings;
mod settings_encoding;
mod status;
mod training;
mod upload_class;

pub use conversion::RuleConversion;
pub use cover::select_cover_rows;
pub use device_counts::{DeviceCounts, DeviceLimits};
pub use differential_privacy::NoiseSettings;
pub use gram::{Gram, GramSums};
pub use guard::{CheckPeriod, Findings, Guard, GuardOptions, GuardState, MAX_FULLY_CHECKED_ROWS, RoundCheck};
pub use library::{Library, RatingSessions};
pub use limits::UploadLimits;
pub use linear::{Vector, add_scaled, dot};
pub use listener::Listener;
pub use mark::{ConfirmedRate, Mark};
#[cfg(feature = "noise")]
pub use noise::NoiseSampler;
pub use participation::*;
pub use predictor::{Predictor, Recommendation};
pub use quality::{QualityCounts, QualityTrend, QualityWindow, TREND_VERSION_COUNT};
pub use ranking::*;
pub use ranking_row::RankedTrack;
pub use rescaling::Rescaling;
pub use row::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, MARK_LANE, MAX_COMPONENT, MAX_RATER_COUNT, Row,
    SATURATION, Track, convert_to_max_unit, generate_initial_rows,
};
pub use rule::{compute_rare_update_norm, compute_step_decay};
pub use seed::{MAX_SEED_PRIOR, Seed, SeedLimits, accepts_seed};
pub use session::{FetchedSelection, MAX_RATING_COUNT, Rating, RowSelection, SessionInput, Update};
pub use settings::{
    DEFAULT_MAX_STALENESS, DEFAULT_MIN_ROUND_SIZE, DEFAULT_UNIT, Error, MAX_UNIT, Rule, SAFE_RANKING_ROUND_SIZE,
    Settings,
};
pub use status::{RowAssignment, TrackStatus};
pub use training::{select_rows, train};
pub use upload_class::{LibraryPhase, UploadClass};
