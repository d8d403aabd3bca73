//! How the scheduler divides a further pass: its uploads among the workers, and its rows into slices.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use duet_control::aggregation::{
    AccumulatorReport, AggregationCommand, AggregationEvent, PartId, PassKind, RowWidths, StoredBatch, TotalQuery,
};
use duet_control::memory::compute_required_bytes;
use duet_control::{Registration, Scheduler, WorkerCommand, WorkerRole};
use duet_dpf::Width;
use duet_ledger::Policy;
use duet_model::Rule;
use duet_protocol::{Party, Round};

use crate::fixture::create_digest;
use crate::scheduler::{Commands, Harness, MULTISET_KEY, SETTLING_MS, STEP_MS, create_registration};

const BATCH_COUNT: u32 = 6;

/// Returns a harness with two workers that store every segment. Worker 0 has the whole first pass. Each has the minimum
/// memory for `memory_rule`, or else no limit, and its threads need `thread_bytes` of that.
fn start_builds(has_roles: bool, memory_rule: Option<Rule>, thread_bytes: u64) -> Harness {
    let mut harness = Harness::new(BATCH_COUNT);
    let policy = Policy { min_workers_for_roles: if has_roles { 2 } else { 32 }, ..harness.pair.policy.clone() };
    harness.scheduler = Scheduler::new(Party::Leader, policy, MULTISET_KEY, harness.now);
    for (number, role) in [(0, WorkerRole::Evaluating), (1, WorkerRole::Serving)] {
        let accumulator =
            AccumulatorReport { round: Round(0), evaluated: (0..BATCH_COUNT).collect(), pending: Vec::new() };
        let mut registration = Registration {
            role: if has_roles { role } else { WorkerRole::Combined },
            blobs: harness.pair.get_chain().list_required_blobs().collect(),
            accumulators: Vec::from_iter((number == 0).then_some(accumulator)),
            ..create_registration(number)
        };
        let parameters = harness.pair.get_chain().get_parameters();
        registration.load.memory_bytes = memory_rule.map(|rule| compute_required_bytes(&parameters, rule, 1));
        registration.load.thread_bytes = thread_bytes;
        harness.add_worker(number, registration);
    }
    harness.run_for(SETTLING_MS);
    harness
}

/// Requests 100 rows of each of the two shards, which is between one and two slices.
fn request_totals(harness: &mut Harness) -> Commands {
    for shard_index in 0..2 {
        let widths = RowWidths::new(&[Some(Width::Bits32); 100]);
        let query = TotalQuery { round: Round(0), shard_index, kind: PassKind::Widened, widths };
        harness.report_event(0, AggregationEvent::TotalRequested(query));
    }
    harness.run_for(STEP_MS)
}

fn list_parts(commands: &Commands) -> BTreeMap<u64, (PartId, Arc<Vec<StoredBatch>>)> {
    let get_part = |(number, command): &(u64, WorkerCommand)| match command {
        WorkerCommand::Aggregate(AggregationCommand::EvaluatePart(id, batches)) => {
            Some((*number, (*id, batches.clone())))
        }
        _ => None,
    };
    commands.iter().filter_map(get_part).collect()
}

/// Returns the shards of all passes in each announcement to worker 0.
fn list_announced_shards(commands: &Commands) -> Vec<Vec<u32>> {
    let get_shards = |(number, command): &(u64, WorkerCommand)| match command {
        WorkerCommand::SetPasses(passes) if *number == 0 => {
            Some(passes.iter().flat_map(|pass| pass.shards.keys().copied()).collect())
        }
        _ => None,
    };
    commands.iter().filter_map(get_shards).collect()
}

#[test]
fn serving_workers_share_a_further_pass_unless_a_worker_has_erred() {
    for (has_roles, is_contradicted, expected) in [(true, false, &[4, 2][..]), (true, true, &[6]), (false, false, &[6])]
    {
        let mut harness = start_builds(has_roles, None, 0);
        if is_contradicted {
            harness.report_event(1, AggregationEvent::PassesContradicted);
        }
        let parts = list_parts(&request_totals(&mut harness));
        assert_eq!(Vec::from_iter(parts.values().map(|(_, batches)| batches.len())), expected);
        let batches = parts.values().flat_map(|(_, batches)| batches.iter());
        assert_eq!(BTreeSet::from_iter(batches.map(|batch| batch.uploads.segment)).len(), BATCH_COUNT as usize);
        for (number, (_, batches)) in parts {
            let other_worker = harness.workers[&(1 - number)].session.worker;
            assert!(batches.iter().all(|batch| batch.holder == Some(other_worker)));
        }
    }
}

/// Worker 0 never reports the total that it has requested.
#[test]
fn workers_with_the_minimum_memory_hold_one_slice_of_a_further_pass_at_a_time() {
    for memory_rule in [None, Some(Rule::AppSupplied)] {
        assert_eq!(list_announced_shards(&request_totals(&mut start_builds(false, memory_rule, 0))), [[0, 1]]);
    }
    for (memory_rule, thread_bytes) in [(Rule::BuiltIn, 0), (Rule::AppSupplied, 1)] {
        let mut harness = start_builds(false, Some(memory_rule), thread_bytes);
        let commands = request_totals(&mut harness);
        assert_eq!(list_announced_shards(&commands), [[0]]);
        assert!(list_announced_shards(&harness.run_for(1000)).is_empty(), "the first slice is still evaluated");
        harness.report_event(0, AggregationEvent::PartEnded(list_parts(&commands)[&0].0, Some(create_digest(1))));
        assert!(list_announced_shards(&harness.run_for(10_000)).is_empty(), "its totals are still awaited");
        assert_eq!(list_announced_shards(&harness.run_for(6000)), [[1]]);
    }
}

/// No shard is built, as when the other operator has begun with another slice.
#[test]
fn a_slice_starts_as_soon_as_every_requested_total_of_the_last_is_computed() {
    let mut harness = start_builds(false, Some(Rule::AppSupplied), 1);
    let commands = request_totals(&mut harness);
    let widths = RowWidths::new(&[Some(Width::Bits32); 100]);
    let query = TotalQuery { round: Round(0), shard_index: 0, kind: PassKind::Widened, widths };
    harness.report_event(1, AggregationEvent::TotalRequested(query));
    harness.report_event(0, AggregationEvent::PartEnded(list_parts(&commands)[&0].0, Some(create_digest(1))));
    for (number, round, kind, expected) in [
        (0, Round(0), PassKind::Widened, &[][..]),
        (1, Round(1), PassKind::Widened, &[]),
        (1, Round(0), PassKind::Replicated, &[]),
        (1, Round(0), PassKind::Widened, &[[1]]),
    ] {
        harness.report_event(number, AggregationEvent::TotalComputed(round, 0, kind));
        assert_eq!(list_announced_shards(&harness.run_for(STEP_MS)), expected);
    }
}
