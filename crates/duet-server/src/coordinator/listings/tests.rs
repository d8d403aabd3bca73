use duet_consensus::StateMachine;
use duet_ledger::{Policy, Rules};
use duet_protocol::Party;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::fixture::{Keys, LedgerPair, create_upload};
use super::*;
use crate::coordinator::ReplicatedLedger;

#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../../../duet-ledger/tests/ledger/fixture.rs"]
mod fixture;

const ROUND_SIZE: u32 = 2;

fn load_listings(directory: &tempfile::TempDir) -> Arc<Listings> {
    let listings = Listings::new(directory.path().into());
    listings.sync_file().unwrap();
    listings
}

fn find_gap(listings: &Listings) -> Option<Range<Round>> {
    listings.lock_table().unwrap().1
}

/// Returns the device of the first upload that [`LedgerPair::fill_round`] adds to `round`.
fn get_device(round: u64) -> DeviceId {
    create_upload(1000 * (round + 1), 0).device
}

/// Seals and publishes a round, and lets `listings` observe both blocks.
fn complete_round(pair: &mut LedgerPair, listings: &Listings) {
    pair.fill_round();
    listings.observe_chain(pair.get_chain());
    pair.publish_version();
    listings.observe_chain(pair.get_chain());
}

#[test]
fn a_table_answers_exactly_while_it_has_skipped_no_upload() {
    for seed in 0..20 {
        let (directory, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let (mut pair, listings) = (LedgerPair::with_initial_version(ROUND_SIZE), load_listings(&directory));
        assert!(listings.find_listing(get_device(0)).is_err(), "a new table has not been compared with the others");
        listings.lock_table().unwrap().0.extend_coverage(Round(0));
        let mut skipped_rounds = Vec::new();
        for round in 0..8 {
            pair.fill_round();
            match rng.random_bool(0.8) {
                true => listings.observe_chain(pair.get_chain()),
                false => skipped_rounds.push(Round(round)),
            }
            pair.publish_version();
            if rng.random_bool(0.5) {
                continue;
            }
            listings.observe_chain(pair.get_chain());
            // A gap includes an observed round that was published in the same jump as a skipped one.
            let gap = find_gap(&listings);
            assert_eq!(gap.as_ref().map(|gap| Round(gap.end.0 - 1)), skipped_rounds.last().copied(), "seed {seed}");
            assert!(gap.map(|gap| gap.start) <= skipped_rounds.first().copied(), "seed {seed}");
            for earlier_round in 0..=round {
                let result = listings.find_listing(get_device(earlier_round)).ok();
                let actual = result.map(|listing| listing.map(|listing| listing.last.round));
                assert_eq!(actual, skipped_rounds.is_empty().then_some(Some(Round(earlier_round))), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_restart_from_a_snapshot_finds_the_rounds_that_the_file_lacks() {
    let directory = tempfile::tempdir().unwrap();
    let (mut pair, listings) = (LedgerPair::with_initial_version(ROUND_SIZE), load_listings(&directory));
    listings.lock_table().unwrap().0.extend_coverage(Round(0));
    complete_round(&mut pair, &listings);
    let early_snapshot = pair.leader.clone();
    ReplicatedLedger::new(early_snapshot.clone(), Party::Leader, listings.clone()).prepare_compaction()().unwrap();
    complete_round(&mut pair, &listings);
    for (ledger, expected) in [(&early_snapshot, None), (&pair.leader, Some(Round(1)..Round(2)))] {
        let restarted = Listings::new(directory.path().into());
        restarted.observe_chain(ledger.get_chain());
        assert!(!restarted.is_complete(), "the file is not loaded");
        restarted.sync_file().unwrap();
        assert_eq!(find_gap(&restarted), expected);
    }
}

#[test]
fn the_other_operator_is_asked_for_rounds_of_an_earlier_release_only_if_the_records_prove_a_loss() {
    for (rules, listed_round_count, expected) in
        [(Rules::V3, 0, false), (Rules::V4, 3, false), (Rules::V4, 2, true), (Rules::V5, 3, true)]
    {
        let directory = tempfile::tempdir().unwrap();
        let mut pair = LedgerPair::new(Keys::new(ROUND_SIZE, 2), Policy::new(ROUND_SIZE));
        let listings = load_listings(&directory);
        pair.rules = rules;
        pair.publish_version();
        for round in 0..3 {
            pair.fill_round();
            let batches = pair.get_chain().get_batches()[&Round(round)].iter().filter(|_| round < listed_round_count);
            for &(upload_id, device) in batches.flat_map(|batch| &batch.uploads) {
                listings.lock_table().unwrap().0.record_listing(device, upload_id, Round(round));
            }
            pair.publish_version();
        }
        listings.observe_chain(pair.get_chain());
        pair.rules = Rules::LATEST;
        complete_round(&mut pair, &listings);
        let gap = find_gap(&listings).unwrap();
        assert_eq!(gap, Round(0)..Round(3));
        let expected_count = listings.count_expected_uploads(pair.get_chain(), &gap);
        assert_eq!(listings.lacks_uploads(expected_count).unwrap(), expected, "{rules:?}, {listed_round_count}");
    }
}
