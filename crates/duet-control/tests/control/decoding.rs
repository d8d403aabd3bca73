//! Seeded fuzzing: a corrupt message never causes a panic, and each value has one encoding.

use std::time::Duration;

use duet_control::aggregation::{AccumulatorReport, AggregationEvent, PassKind, RowWidths, TotalQuery, Verification};
use duet_control::{Conditions, Event, Registration, Scheduler, ShardBuild, Task, WorkerCommand};
use duet_ledger::BlobId;
use duet_protocol::{Round, Version};

use crate::fixture::create_populated_pair;
use crate::fuzzer::fuzz_decoder;
use crate::scheduler::create_registration;

const SETTLED_TIME: Duration = Duration::from_secs(3);

#[test]
fn the_scheduler_accepts_every_report_that_decodes() {
    let pair = create_populated_pair();
    let chain = pair.get_chain();
    let blobs: Vec<BlobId> = chain.list_required_blobs().collect();
    let query =
        TotalQuery { round: Round(3), shard_index: 1, kind: PassKind::Widened, widths: RowWidths::new(&[None]) };
    let build =
        ShardBuild { version: Version(4), index: 1, base: None, blobs: vec![blobs[1]], gram_sums: None, quality: None };
    let events = vec![
        Event::Aggregation(AggregationEvent::Evaluated(Round(3), 1)),
        Event::Aggregation(AggregationEvent::EvaluationFailed(Round(4), 0)),
        Event::Aggregation(AggregationEvent::TotalRequested(query)),
        Event::Aggregation(AggregationEvent::Built(Box::new(build), Verification::Checksum)),
        Event::Lost(blobs[1]),
        Event::Stored(blobs[0]),
        Event::TaskEnded(Task::Restore(blobs[0])),
    ];
    let accumulators = vec![AccumulatorReport { round: Round(3), evaluated: vec![0], pending: vec![1] }];
    let registration = Registration { blobs, accumulators, ..create_registration(0) };
    let run_scheduler = |(registration, events): (Registration, Vec<Event>)| -> Vec<WorkerCommand> {
        let (session, load) = (registration.session, registration.load);
        let mut scheduler = Scheduler::new(
            duet_protocol::Party::Leader,
            pair.policy.clone(),
            crate::scheduler::MULTISET_KEY,
            Duration::ZERO,
        );
        scheduler.handle_registration(SETTLED_TIME, chain, registration).unwrap();
        scheduler.step(SETTLED_TIME, chain, &Conditions::default());
        scheduler.handle_report(SETTLED_TIME, session, load, events).unwrap();
        scheduler.step(2 * SETTLED_TIME, chain, &Conditions::default());
        scheduler.poll_commands(2 * SETTLED_TIME, session).unwrap()
    };
    let input = (registration, events);
    fuzz_decoder(&input, |input| assert!(!run_scheduler(input).is_empty()));
    fuzz_decoder(&run_scheduler(input), drop);
}
