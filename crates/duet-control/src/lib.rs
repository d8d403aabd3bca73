//! The control logic of one operator, with no sockets, disks or clocks. Time is an argument.
//!
//! [`Scheduler`] directs the operator's workers. Its state is not replicated: a new primary rebuilds it from the workers'
//! reports, and no promise depends on it being right. Its [`FailureDetector`] cordons the workers that are alive but do
//! not do their work, and each worker's [`RouteSelector`] avoids broken links. [`TIMING`] holds their durations.
//!
//! [`Cosigner`] follows the other operator's primary, and [`Leadership`] decides when a primary gives way to a follower.
//! [`aggregation`] has the decisions of a worker while it sums a round, and [`Pacer`] its advice to phones.

pub mod aggregation;
mod clock;
mod cosigning;
mod device_limit;
mod directory;
mod disk_reserve;
mod epoch_meter;
mod health;
mod key_schedule;
mod leadership;
mod ledger_record;
pub mod memory;
mod messages;
mod outcomes;
mod pacing;
mod phone_faults;
mod range;
mod release;
mod round_prediction;
mod scheduler;
mod screening;
mod timing;

pub use clock::ClockEstimate;
pub use cosigning::{
    ApprovalSummary, CatalogObstacle, ChangeStatus, Cosigner, Decision, LedgerOrigin, Objection, PeerStatus,
    Resolution, ResolutionError, UnresolvedBlock, WithdrawalError, WorkerShortage, check_pause, list_block_blobs,
    may_be_acked,
};
pub use device_limit::{CheckOutcome, DeviceLimiter};
pub use directory::{Member, WorkerDirectory, WorkerId, WorkerInfo, WorkerRole, WorkerState, is_same_url};
pub use disk_reserve::DiskReserve;
pub use epoch_meter::EpochMeter;
pub use health::{
    Candidate, CordonPeriod, FailureDetector, Fault, LinkReport, LinkState, LinkTable, Route, RouteSelector,
};
pub use key_schedule::{KeySchedule, KeyWindow, MAX_EPOCH_LEAD};
pub use leadership::{
    CheckInPadding, Fitness, Handover, Impairment, Leadership, WorkerCondition, compute_check_in_interval,
};
pub use ledger_record::LedgerRecord;
pub use messages::{
    Admission, BaseShard, EndpointState, Event, GrowthInputs, KeyRates, ModelLocations, Registration, RoundStatus,
    Session, ShardBuild, Task, Transfer, WorkerCommand, WorkerLoad, may_use_reserve,
};
pub use outcomes::{OutcomeReport, Outcomes};
pub use pacing::{Pacer, UploadSchedule};
pub use phone_faults::PhoneFault;
pub use range::RangeId;
pub use release::Release;
pub use round_prediction::RoundPredictor;
pub use scheduler::{AddressInUse, Conditions, Notice, Progress, Scheduler, Timeline, UnknownSession, WorkerStatus};
pub use screening::{ScreenedUpload, Screening};
pub use timing::{TIMING, Timing};
