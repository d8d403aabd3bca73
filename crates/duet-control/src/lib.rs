//! The control logic of one operator, with no sockets, disks or clocks. Time is an argument.
//!
//! [`Scheduler`] directs the operator's workers. Its state is not replicated: a new primary rebuilds it from the workers'
//! reports, and no promise depends on it being right. Its [`FailureDetector`] cordons the workers that are alive but do
//! not do their work, and each worker's [`RouteSelector`] avoids broken links. [`TIMING`] holds their durations.

mod directory;
mod health;
mod messages;
mod scheduler;
mod timing;

pub use directory::{Member, WorkerDirectory, WorkerId, WorkerInfo, WorkerState};
pub use health::{FailureDetector, Fault, LinkState, Route, RouteSelector};
pub use messages::{
    AccumulatorReport, Admission, Assignment, Event, ModelLocations, ReducePlan, Registration, RoundStatus, Session,
    Task, WorkerCommand, WorkerLoad,
};
pub use scheduler::{AddressInUse, Conditions, Notice, Progress, Scheduler, UnknownSession, WorkerStatus};
pub use timing::{TIMING, Timing};
