//! The scheduler's claims and further passes.

use std::collections::BTreeSet;

use duet_control::aggregation::{
    AggregationCommand, AggregationEvent, FurtherPass, MultisetHash, PartId, PassId, PassKind, RowWidths, Source,
    TotalQuery, Verification,
};
use duet_control::{RangeId, ShardBuild, WorkerCommand};
use duet_dpf::Width;
use duet_protocol::{Round, Version};

use crate::fixture::create_digest;
use crate::scheduler::{Commands, Harness, SETTLING_MS, STEP_MS, create_registration, list_assignments, list_builds};

/// Returns a harness whose sealed round is in the accumulator of worker 0, and whose two shards are being built.
fn start_builds(worker_count: u64) -> Harness {
    let mut harness = Harness::new(1);
    (0..worker_count).for_each(|number| _ = harness.add_holder(number, if number == 0 { &[0] } else { &[] }));
    assert_eq!(list_builds(&harness.run_for(SETTLING_MS)).len(), 2);
    harness
}

fn request_total(harness: &mut Harness, shard_index: u32, kind: PassKind) {
    let query = TotalQuery { round: Round(0), shard_index, kind, widths: RowWidths::new(&[Some(Width::Bits32)]) };
    harness.report_event(0, AggregationEvent::TotalRequested(query));
}

fn list_parts(commands: &Commands) -> Vec<(u64, PartId)> {
    let get_part = |(number, command): &(u64, WorkerCommand)| match command {
        WorkerCommand::Aggregate(AggregationCommand::EvaluatePart(id, _)) => Some((*number, *id)),
        _ => None,
    };
    commands.iter().filter_map(get_part).collect()
}

/// Reports `digest` as the result of `part`, and returns the commands of the next second.
fn end_part(harness: &mut Harness, (number, id): (u64, PartId), digest: Option<u64>) -> Commands {
    harness.report_event(number, AggregationEvent::PartEnded(id, digest.map(create_digest)));
    harness.run_for(1000)
}

fn count_finished_passes(harness: &Harness) -> usize {
    let plan = harness.scheduler.get_plan().unwrap();
    plan.sources.keys().filter(|key| matches!(key, PassId::Further(_)) && !plan.running_passes.contains(key)).count()
}

#[test]
fn a_claimed_batch_goes_to_its_claimant_at_once_however_long_its_queue() {
    let mut harness = Harness::new(6);
    harness.add_holder(0, &[]);
    harness.add_worker(1, create_registration(1));
    for batch in harness.pair.get_chain().get_batches()[&Round(0)].clone() {
        harness.report_event(1, AggregationEvent::Claimed(batch.segment));
    }
    assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)), Vec::from_iter((0..6).map(|index| (1, index))));
    assert_eq!(harness.scheduler.get_status().unwrap().first_unassigned_round, Round(1));
}

#[test]
fn the_requests_of_all_shards_share_one_pass_and_a_repeated_request_adds_none() {
    let mut harness = start_builds(2);
    request_total(&mut harness, 0, PassKind::Widened);
    assert_eq!(list_parts(&harness.run_for(1000)), []);
    request_total(&mut harness, 1, PassKind::Widened);
    let [part] = list_parts(&harness.run_for(STEP_MS))[..] else { panic!("expected one part") };
    assert_eq!((part.0, count_finished_passes(&harness)), (0, 0));
    request_total(&mut harness, 1, PassKind::Widened);
    assert_eq!(list_parts(&end_part(&mut harness, part, Some(1))), []);
    assert_eq!((list_parts(&harness.run_for(SETTLING_MS)), count_finished_passes(&harness)), (Vec::new(), 1));
}

#[test]
fn a_request_waits_for_a_slow_shard_as_long_as_the_sums_have_taken() {
    let mut harness = start_builds(2);
    harness.run_for(5000);
    request_total(&mut harness, 0, PassKind::Widened);
    assert_eq!(list_parts(&harness.run_for(5000)), []);
    assert_eq!(list_parts(&harness.run_for(SETTLING_MS)).len(), 1);
}

#[test]
fn a_request_waits_while_shards_are_still_being_built() {
    let mut harness = start_builds(2);
    request_total(&mut harness, 0, PassKind::Widened);
    for _ in 0..6 {
        // This build has other inputs than the chain, so its shard stays unbuilt.
        let build =
            ShardBuild { version: Version(1), index: 1, base: None, blobs: Vec::new(), gram_sums: None, quality: None };
        harness.report_event(1, AggregationEvent::Built(Box::new(build), Verification::Checksum));
        assert_eq!(list_parts(&harness.run_for(1000)), []);
    }
    assert!(!list_parts(&harness.run_for(10_000)).is_empty());
}

#[test]
fn a_request_does_not_wait_for_ever_and_a_lost_part_moves_to_another_worker() {
    let mut harness = start_builds(2);
    request_total(&mut harness, 0, PassKind::Widened);
    let part = list_parts(&harness.run_for(SETTLING_MS))[0];
    end_part(&mut harness, part, Some(1));
    assert_eq!(list_parts(&end_part(&mut harness, part, None)), [(1, part.1)]);
    assert_eq!(count_finished_passes(&harness), 0);
}

#[test]
fn a_plan_names_a_running_part_unless_it_needs_a_vote() {
    for kind in [PassKind::Widened, PassKind::Replicated] {
        let mut harness = start_builds(2);
        (0..2).for_each(|shard_index| request_total(&mut harness, shard_index, kind));
        let (number, id) = list_parts(&harness.run_for(STEP_MS))[0];
        let source =
            Source { worker: harness.workers[&number].session.worker, digest: Some(id.compute_digest(&[].into())) };
        let expected = (kind == PassKind::Widened).then(|| vec![source]);
        assert_eq!(harness.scheduler.get_plan().unwrap().sources.get(&PassId::Further(id.pass)), expected.as_ref());
    }
}

#[test]
fn a_result_over_other_uploads_does_not_end_a_part() {
    let mut harness = start_builds(2);
    request_total(&mut harness, 0, PassKind::Widened);
    let (number, id) = list_parts(&harness.run_for(SETTLING_MS))[0];
    end_part(&mut harness, (number, PartId { multiset_hash: MultisetHash::default(), ..id }), Some(1));
    assert_eq!(count_finished_passes(&harness), 0);
    end_part(&mut harness, (number, id), Some(2));
    assert_eq!(count_finished_passes(&harness), 1);
}

#[test]
fn a_legacy_upload_enters_no_pass_that_releases_checksums_or_narrow_totals() {
    let accepts_legacy_uploads = |kind, width| {
        let shards = [(0, RowWidths::new(&[Some(Width::Bits32), None, Some(width)]))];
        FurtherPass::new(Round(0), RangeId::WHOLE, kind, shards.into()).accepts_legacy_uploads()
    };
    assert!(accepts_legacy_uploads(PassKind::Replicated, Width::Bits32));
    assert!(!accepts_legacy_uploads(PassKind::Replicated, Width::Bits16));
    assert!(!accepts_legacy_uploads(PassKind::Widened, Width::Bits32));
}

#[test]
fn a_third_worker_decides_a_replicated_part_and_the_wrong_one_is_named() {
    let mut harness = start_builds(3);
    (0..2).for_each(|shard_index| request_total(&mut harness, shard_index, PassKind::Replicated));
    let [first, second] = list_parts(&harness.run_for(STEP_MS))[..] else { panic!("expected two workers") };
    assert_eq!(list_parts(&end_part(&mut harness, first, Some(1))), []);
    let [third] = list_parts(&end_part(&mut harness, second, Some(2)))[..] else { panic!("expected a third worker") };
    assert_eq!(BTreeSet::from([first.0, second.0, third.0]).len(), 3);
    let has_disagreement =
        |harness: &Harness| harness.scheduler.get_progress(harness.pair.get_chain()).has_disagreement;
    assert_eq!((count_finished_passes(&harness), has_disagreement(&harness)), (0, true));
    end_part(&mut harness, third, Some(2));
    assert_eq!((count_finished_passes(&harness), has_disagreement(&harness)), (1, false));
    assert_eq!(harness.wrong_workers, [format!("worker-{}", first.0)]);
}
