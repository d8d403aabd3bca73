//! The intervals, delays and timeouts that depend on each other, with those dependencies asserted.
//!
//! None of them is the limit for a piece of work. Such a limit is a multiple of the time that the same work takes
//! elsewhere, and the durations here only bound it.

use std::time::Duration;

use duet_ledger::EPOCH_DURATION;

/// The timing of every node.
pub const TIMING: Timing = Timing {
    retry_delay: Duration::from_millis(50),

    report_interval: Duration::from_millis(500),
    report_timeout: Duration::from_secs(2),
    poll_duration: Duration::from_secs(5),
    session_call_timeout: Duration::from_secs(10),
    session_outage_delay: Duration::from_millis(3500),
    registration_period: Duration::from_millis(1500),
    reconnect_timeout: Duration::from_secs(1),
    repair_delay: Duration::from_millis(1500),
    gateway_search_timeout: Duration::from_secs(3),
    query_timeout: Duration::from_secs(5),
    submit_timeout: Duration::from_secs(8),

    probe_interval: Duration::from_secs(1),
    link_check_delay: Duration::from_millis(750),
    link_retry_delay: Duration::from_millis(400),
    ping_timeout: Duration::from_secs(7),
    min_hedge_delay: Duration::from_millis(400),
    max_hedge_delay: Duration::from_secs(4),
    attempt_timeout: Duration::from_secs(15),
    suspicion_duration: Duration::from_secs(5),

    min_late_disk_time: Duration::from_secs(1),
    min_late_stall_time: Duration::from_millis(800),
    min_late_majority_time: Duration::from_secs(10),
    fault_confirmation_time: Duration::from_secs(2),
    evidence_lifetime: Duration::from_secs(4),
    lasting_evidence_lifetime: Duration::from_secs(3600),
    link_report_lifetime: Duration::from_millis(1500),
    leader_partition_change_delay: Duration::from_secs(10),
    min_cordon_duration: Duration::from_secs(4),
    max_cordon_duration: Duration::from_secs(300),
    wrong_result_cordon_duration: Duration::from_secs(3600),

    exchange_interval: Duration::from_millis(200),
    attestation_interval: Duration::from_millis(10),
    exchange_timeout: Duration::from_millis(1500),
    first_contact_delay: Duration::from_secs(1),
    peer_outage_delay: Duration::from_secs(3),
    cosign_timeout: Duration::from_secs(5),
    mismatch_delay: Duration::from_secs(5),

    tick_interval: Duration::from_millis(100),
    fitness_interval: Duration::from_millis(200),
    check_in_interval: Duration::from_millis(400),
    check_in_spacing: Duration::from_millis(10),
    check_in_timeout: Duration::from_secs(1),
    fitness_window: Duration::from_millis(1500),
    isolation_delay: Duration::from_secs(1),
    handover_delay: Duration::from_secs(1),
    handover_delay_per_worker: Duration::from_millis(20),
    helper_handover_delay: Duration::from_millis(2500),
    clock_reading_lifetime: Duration::from_secs(60),
};

/// The type of [`TIMING`].
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The first delay before a failed call is repeated.
    pub retry_delay: Duration,

    /// The longest time between two reports of a worker, unless the batch interval is longer.
    pub report_interval: Duration,
    /// The limit for a report, apart from the batch intervals that it spends in gateways.
    pub report_timeout: Duration,
    /// How long the primary holds a worker's call for commands.
    pub poll_duration: Duration,
    /// The limit for a registration, and for a call for commands.
    pub session_call_timeout: Duration,
    /// A worker refuses uploads after this long without an answered report. It outlasts most elections.
    pub session_outage_delay: Duration,
    /// A new primary gives workers this long to register before it treats their accumulators and copies as lost.
    pub registration_period: Duration,
    /// The time that a worker whose connection to the primary has closed has to register again.
    pub reconnect_timeout: Duration,
    /// A copy counts as missing after this long, because the report of a new copy may still be on its way. A blob that has
    /// lost every copy is repaired at once, because it now depends on the other operator's disks alone.
    pub repair_delay: Duration,
    /// A gateway that has found no primary after this long sends its callers elsewhere. It outlasts most elections.
    pub gateway_search_timeout: Duration,
    /// The limit for a worker's question to the primary, with its retries.
    pub query_timeout: Duration,
    /// The limit for a submission to the ledger, and so for a gateway's batch. It outlasts an election.
    pub submit_timeout: Duration,

    /// A worker tests a few links this often, and its disk if nothing else has written to it.
    pub probe_interval: Duration,
    /// A link is checked when a call has waited this long without any answer from its target.
    pub link_check_delay: Duration,
    /// The least time between two attempts to find a route to a worker.
    pub link_retry_delay: Duration,
    /// A ping that is late is still awaited for this long, which exceeds the timeout of a connection attempt.
    pub ping_timeout: Duration,
    /// The lower bound of the time after which a call is late.
    pub min_hedge_delay: Duration,
    /// The upper bound of the time after which a call is late.
    pub max_hedge_delay: Duration,
    /// A call that is late, and has been repeated to another worker, is still awaited for this long.
    pub attempt_timeout: Duration,
    /// A worker whose call was late is chosen last for this long, by when the primary has dealt with a faulty one.
    pub suspicion_duration: Duration,

    /// A shorter disk operation is never late.
    pub min_late_disk_time: Duration,
    /// A shorter stall is never late. See [`WorkerLoad::stall_ms`](crate::WorkerLoad::stall_ms).
    pub min_late_stall_time: Duration,
    /// A shorter time of any kind is never late if most workers share it, because their load may be the cause.
    pub min_late_majority_time: Duration,
    /// A fault cordons a worker once its evidence spans this long.
    pub fault_confirmation_time: Duration,
    /// Evidence that is not renewed within this time is forgotten.
    pub evidence_lifetime: Duration,
    /// The same for a wrong result, and for a late time that no later one has refuted.
    pub lasting_evidence_lifetime: Duration,
    /// A report of links, and an answer in it, count for this long. That is too short to confirm a fault.
    pub link_report_lifetime: Duration,
    /// If the operators have chosen partitions that do not reach each other, the helper has this long to change its own.
    pub leader_partition_change_delay: Duration,
    /// The least duration of a worker's first cordon. It doubles with each further one.
    pub min_cordon_duration: Duration,
    /// The limit of that doubling.
    pub max_cordon_duration: Duration,
    /// The least duration of a cordon for wrong results, whose cause no probe can find.
    pub wrong_result_cordon_duration: Duration,

    /// The leader's primary exchanges statuses with the helper's this often.
    pub exchange_interval: Duration,
    /// The same while the leader has stored the next version and awaits the helper's attestation.
    pub attestation_interval: Duration,
    /// The limit for one exchange.
    pub exchange_timeout: Duration,
    /// A new primary tells its workers of no outage for this long, so that uploads in flight survive an election.
    pub first_contact_delay: Duration,
    /// Uploads are refused after this long without an exchange or a signature. It outlasts most elections.
    pub peer_outage_delay: Duration,
    /// The limit for the helper to commit and sign a block.
    pub cosign_timeout: Duration,
    /// Attestations that differ for this long are reported. They also differ while a publication is under way.
    pub mismatch_delay: Duration,

    /// A coordinator measures its fitness this often.
    pub tick_interval: Duration,
    /// A coordinator calls each other coordinator this often.
    pub fitness_interval: Duration,
    /// The mean time between a worker's check-ins in a small operator. The longest is 1.5 times this.
    pub check_in_interval: Duration,
    /// The mean time between the check-ins that a coordinator of a large operator receives.
    pub check_in_spacing: Duration,
    /// The limit for a check-in, and for a call between coordinators that measures their link.
    pub check_in_timeout: Duration,
    /// A link counts towards a coordinator's fitness for this long after it was last used.
    pub fitness_window: Duration,
    /// A primary that has heard no node for this long gives up its leadership.
    pub isolation_delay: Duration,
    /// A primary hands its leadership over once a follower has been fitter for this long.
    pub handover_delay: Duration,
    /// A primary that lacks workers waits this much longer for each recent check-in, so at most about 3 s.
    pub handover_delay_per_worker: Duration,
    /// The whole delay of a helper's primary that the leader's does not reach.
    pub helper_handover_delay: Duration,
    /// A node's clock counts towards the agreed time for this long after it was last heard.
    pub clock_reading_lifetime: Duration,
}

const fn is_ascending(durations: &[Duration]) -> bool {
    match durations {
        [first, rest @ ..] if !rest.is_empty() => first.as_nanos() < rest[0].as_nanos() && is_ascending(rest),
        _ => true,
    }
}

const _: () = {
    let timing = TIMING;
    // One lost exchange is no outage.
    assert!(is_ascending(&[
        timing.exchange_interval.saturating_add(timing.exchange_timeout),
        timing.peer_outage_delay
    ]));
    // A worker that waits for a dead coordinator still counts at the others.
    assert!(is_ascending(&[
        timing.check_in_interval.saturating_mul(2),
        timing.check_in_timeout,
        timing.fitness_window
    ]));
    // Measurements that were taken at different times cause no handover, and the leader's ends the need for the helper's.
    assert!(is_ascending(&[
        timing.tick_interval,
        timing.check_in_interval.saturating_mul(2),
        timing.handover_delay,
        timing.handover_delay.saturating_add(timing.check_in_timeout),
        timing.helper_handover_delay
    ]));
    // An idle poll is answered before its caller gives up.
    assert!(is_ascending(&[timing.poll_duration, timing.session_call_timeout]));
    // One lost report ends a session, and does not yet refuse uploads.
    assert!(is_ascending(&[timing.report_interval.saturating_add(timing.report_timeout), timing.session_outage_delay]));
    // A new copy is reported before it counts as missing.
    assert!(is_ascending(&[timing.report_interval, timing.repair_delay]));
    // A caller whose gateway finds no primary has time left for another route, while its segment's epoch is open.
    assert!(is_ascending(&[
        timing.gateway_search_timeout,
        timing.query_timeout,
        timing.submit_timeout,
        EPOCH_DURATION
    ]));
    // The answers to routine reports spare a gateway the checks of its links.
    assert!(is_ascending(&[timing.report_interval, timing.link_check_delay]));
    assert!(is_ascending(&[
        timing.min_hedge_delay,
        timing.max_hedge_delay,
        timing.ping_timeout,
        timing.attempt_timeout
    ]));
    // A single probe or report confirms nothing, and a lasting fault renews its evidence in time.
    assert!(is_ascending(&[timing.probe_interval, timing.fault_confirmation_time, timing.evidence_lifetime]));
    assert!(is_ascending(&[timing.probe_interval, timing.link_report_lifetime, timing.fault_confirmation_time]));
    assert!(is_ascending(&[
        timing.min_cordon_duration,
        timing.max_cordon_duration,
        timing.wrong_result_cordon_duration
    ]));
};
