//! When the scheduler counts data as lost, and which release records an abandonment covers.

use duet_control::{Event, Fault, Registration, Release, Task};
use duet_ledger::{
    Abandonment, AckedBlock, Agreement, Approval, BlobId, BlockBody, CosignedChange, Endorsement, LostBlocks,
    LostFiles, SignedModel, TermId,
};
use duet_protocol::{Party, Round, Signed, Version};

use crate::fixture::{LedgerPair, create_digest};
use crate::scheduler::{Harness, SETTLING_MS, create_registration};

/// Returns two workers with every required blob but the only segment, that segment, and its abandonment.
fn lose_segment() -> (Harness, BlobId, Abandonment) {
    let mut harness = Harness::new(1);
    let (segments, blobs): (Vec<_>, Vec<_>) =
        harness.pair.get_chain().list_required_blobs().partition(|blob| matches!(blob, BlobId::Segment(_)));
    for number in 0..2 {
        harness.add_worker(number, Registration { blobs: blobs.clone(), ..create_registration(number) });
    }
    let abandonment =
        Abandonment::Files { files: LostFiles::new(segments.clone(), []), replacement: Default::default() };
    (harness, segments[0], abandonment)
}

/// Returns whether `blob` is lost, after checking that exactly then nothing contradicts its `abandonment`.
fn is_lost(harness: &Harness, blob: BlobId, abandonment: &Abandonment) -> bool {
    let is_lost = harness.scheduler.list_lost_files(harness.pair.get_chain()).contains_blob(&blob);
    assert_eq!(harness.scheduler.find_contradiction(harness.pair.get_chain(), abandonment).is_none(), is_lost);
    is_lost
}

/// Commits the agreement on the first co-signed change of `pair`.
pub fn commit_change(pair: &mut LedgerPair, change: CosignedChange) {
    let approval = Approval { sequence_number: 0, change };
    let endorsement = Endorsement { approval_hash: approval.compute_hash(), epoch: 0 };
    let endorsement =
        Signed::new(pair.keys.get_identity_key(Party::Helper), pair.keys.deployment.get_id(), endorsement);
    let agreement = Some(Box::new(Agreement { approval: approval.into(), endorsement }));
    pair.commit_block(BlockBody { agreement, ..pair.create_body() });
    assert_eq!(pair.get_chain().get_change_count(), 1);
}

#[test]
fn a_file_is_not_lost_before_the_registrations_or_while_a_cordoned_worker_has_it() {
    let (mut harness, segment, abandonment) = lose_segment();
    assert!(!is_lost(&harness, segment, &abandonment));
    harness.run_for(SETTLING_MS);
    assert!(is_lost(&harness, segment, &abandonment));
    let registration = Registration { blobs: vec![segment], cordon: Some(Fault::DiskFailed), ..create_registration(2) };
    harness.add_worker(2, registration);
    assert!(harness.scheduler.list_workers().iter().any(|worker| worker.state.get_fault().is_some()));
    assert!(!is_lost(&harness, segment, &abandonment));
}

#[test]
fn a_damaged_copy_is_lost_only_after_a_reconstruction_that_has_seen_it() {
    let (mut harness, segment, abandonment) = lose_segment();
    harness.run_for(SETTLING_MS);
    for number in 0..2 {
        harness.report_events(number, vec![Event::Damaged(segment)]);
        for expected in [false, true] {
            assert!(!is_lost(&harness, segment, &abandonment));
            harness.report_events(0, vec![Event::TaskEnded(Task::Restore(segment))]);
            assert_eq!(is_lost(&harness, segment, &abandonment), expected);
        }
    }
}

#[test]
fn a_release_of_a_void_round_is_in_the_chain_and_a_later_one_stops_it() {
    let create_release = |round| Release { round: Round(round), list_hash: create_digest(1) };
    let (mut harness, _, abandonment) = lose_segment();
    let mut old_pair = harness.pair.clone();
    assert!(!create_release(0).is_in_chain(harness.pair.get_chain()));
    commit_change(&mut harness.pair, CosignedChange::Abandon(abandonment.into()));
    for _ in 0..2 {
        assert_eq!([0, 1].map(|round| create_release(round).is_in_chain(harness.pair.get_chain())), [true, false]);
        harness
            .pair
            .commit_block(BlockBody { publication: harness.pair.create_publication(), ..harness.pair.create_body() });
    }

    let chain = old_pair.get_chain();
    let model =
        SignedModel::new(chain.get_latest_version().unwrap().clone(), chain.get_manifest(Version(0)).unwrap().clone());
    let block = AckedBlock { height: 100, term_id: TermId(7) };
    let abandonment = Abandonment::Blocks(LostBlocks { block, model, end_round: Round(3) });
    harness.run_for(SETTLING_MS);
    for (round, is_covered) in [(0, true), (1, false)] {
        harness.report_events(0, vec![Event::Released(create_release(round))]);
        assert_eq!(harness.scheduler.find_contradiction(chain, &abandonment).is_none(), is_covered);
    }
    commit_change(&mut old_pair, CosignedChange::Abandon(abandonment.into()));
    assert_eq!([2, 3].map(|round| create_release(round).is_in_chain(old_pair.get_chain())), [true, false]);
}

#[test]
fn no_round_of_an_audited_version_is_summed() {
    for (first_unaudited_version, is_summed) in [(Version(1), true), (Version(2), false)] {
        let mut harness = Harness::new(1);
        harness.conditions.first_unaudited_version = first_unaudited_version;
        harness.add_holder(0, &[0]);
        harness.run_for(SETTLING_MS);
        assert_eq!(harness.scheduler.get_plan().is_some(), is_summed);
    }
}
