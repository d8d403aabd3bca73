//! Calls that every coordinator answers, whether it is the primary or not.

use duet_control::{DeviceLimiter, Fitness, WorkerCondition};
use duet_transport::Padding;

use super::method::{ADMIN, COORDINATOR, PEER_COORDINATOR, WORKER, define_methods};

define_methods! {
    /// Answers `true` as soon as this coordinator is the primary, or `false` after a second.
    Coordinator WaitForPrimacy {} -> bool, callers: [WORKER, COORDINATOR, ADMIN, PEER_COORDINATOR];
    /// Returns this coordinator's view of its Raft group.
    Coordinator GetReplicaStatus {} -> duet_consensus::ReplicaStatus, callers: [WORKER, COORDINATOR, ADMIN];
    /// Records a worker's clock and its link to this coordinator. Returns the operator's agreed Unix time in milliseconds.
    /// `was_answered` is false if the worker's previous call, a moment ago, got no answer. The call uses the connection that
    /// a registration needs, and the answer returns `padding`.
    Coordinator CheckIn { address: String, unix_time_ms: u64, was_answered: bool, condition: WorkerCondition, padding: Padding }
        -> (u64, Padding), callers: [WORKER], bulk: true;
    /// Helper: records the link to a coordinator of the leader, and returns whether this one is the primary.
    Coordinator CheckInWithHelper { is_primary: bool, was_answered: bool } -> bool, callers: [PEER_COORDINATOR];
    /// Returns this coordinator's fitness, and its own clock's Unix time in milliseconds.
    Coordinator GetFitness {} -> (Fitness, u64), callers: [COORDINATOR];
    /// Leader: returns this coordinator's device counts, if they start before `start_height`.
    Coordinator GetDeviceCounts { start_height: u64 } -> Option<DeviceLimiter>, callers: [COORDINATOR], bulk: true;
    /// Succeeds if a quorum confirms this primary during the call.
    Primary ConfirmQuorum {} -> (), callers: [COORDINATOR];
}
