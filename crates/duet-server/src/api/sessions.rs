//! A worker's session with its primary.

use std::sync::Arc;

use duet_control::{AddressInUse, Admission, Event, LedgerRecord, Registration, Session, WorkerCommand, WorkerLoad};
use duet_protocol::{SealingKeyId, Secret, WorkerSecrets};

use super::method::{COORDINATOR, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Starts a worker's session. It is bulk because a worker can store hundreds of thousands of lists.
    Primary Register { registration: Registration, record: Box<LedgerRecord> }
        -> Result<(Admission, WorkerSecrets), AddressInUse>, callers: [WORKER], bulk: true;
    /// Sends a worker's events, and shows that it is alive.
    Primary Report { session: Session, load: WorkerLoad, events: Vec<Event> } -> (), callers: [WORKER];
    /// Returns a worker's next commands as soon as some are due, or none after a few seconds.
    Primary PollCommands { session: Session } -> Vec<WorkerCommand>, callers: [WORKER];
    /// Returns the seed of an HPKE private key.
    Primary GetOpeningSeed { id: SealingKeyId } -> Secret, callers: [WORKER];
    /// Stores the later facts of `record` durably on this worker.
    Worker StoreLedgerRecord { record: Arc<LedgerRecord> } -> Result<(), Failure>, callers: [COORDINATOR, WORKER];
}
