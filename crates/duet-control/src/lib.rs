//! The control logic of one operator, with no sockets, disks or clocks. Time is an argument.
//!
//! [`Scheduler`] directs the operator's workers. Its state is not replicated: a new primary rebuilds it from the workers'
//! reports, and no promise depends on it being right.

mod directory;
mod messages;
mod scheduler;

pub use directory::{Member, WorkerDirectory, WorkerId, WorkerInfo};
pub use messages::{
    AccumulatorReport, Admission, Assignment, Event, ModelLocations, ReducePlan, Registration, RoundStatus, Session,
    Task, WorkerCommand, WorkerLoad,
};
pub use scheduler::{Conditions, Progress, Scheduler, UnknownSession, WorkerStatus};
