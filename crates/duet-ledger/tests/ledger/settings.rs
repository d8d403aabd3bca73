//! Copies of the settings merge to the latest confirmed values, in whichever order they arrive.

use std::collections::BTreeSet;

use duet_ledger::{Approval, Change, Command, CosignedChange, Ledger, LogEntry, Settings, TermId};
use duet_protocol::{Day, MutableParameters, SealingKeyId, decode, encode};
use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::fixture::LedgerPair;

fn merge_settings(ledger: &mut Ledger, settings: &Settings) {
    ledger.apply(Command::MergeSettings(Box::new(settings.clone()))).unwrap();
    assert!(ledger.get_settings().covers(settings));
}

/// Returns the entry with which a release without revisions logged `change`.
fn create_format_2_entry(change: Change) -> LogEntry {
    const CONFIGURE_PREFIX: [u8; 3] = [0xff, 2, 4];
    decode(&encode(&(CONFIGURE_PREFIX, change))).unwrap()
}

fn get_values(ledger: &Ledger) -> (bool, SealingKeyId, Vec<String>, Day) {
    let Settings { is_paused, sealing_key_id, draining_addresses, first_key_expiry, .. } =
        ledger.get_settings().clone();
    (is_paused, sealing_key_id, Vec::from_iter(draining_addresses), first_key_expiry)
}

/// Approves a change that depends on `term`, or withdraws the approval.
fn set_approval(ledger: &mut Ledger, term: u64, is_approved: bool) {
    let mut parameters = MutableParameters::from(&ledger.get_chain().get_parameters());
    parameters.min_round_size += term as u32;
    let approval = Approval { sequence_number: 0, change: CosignedChange::SetParameters(parameters) };
    let change = Change::SetApproval(is_approved.then(|| approval.into()));
    ledger.apply(Command::ChangeSetting(change, TermId(term))).unwrap();
}

fn create_drain(index: u32, is_draining: bool) -> Change {
    Change::SetDraining { address: index.to_string(), is_draining }
}

fn generate_change(rng: &mut ChaCha8Rng) -> Change {
    match rng.random_range(0..5) {
        0 => Change::SetPaused(rng.random()),
        1 => Change::RotateSealingKey(SealingKeyId(rng.random())),
        2 => Change::DeleteSealingKeys(Day(rng.random())),
        _ => create_drain(rng.random_range(0..3), rng.random()),
    }
}

#[test]
fn a_restored_ledger_merges_to_the_values_of_one_that_was_never_lost() {
    let empty = LedgerPair::with_initial_version(2).leader;
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut ledger, mut expected, mut copies) = (empty.clone(), empty.clone(), vec![empty.clone()]);
        for _ in 0..6 {
            let term_id = TermId(rng.random());
            for index in 0..rng.random_range(1..8) {
                let command = Command::ChangeSetting(generate_change(&mut rng), term_id);
                expected.apply(command.clone()).unwrap();
                ledger.apply(command).unwrap();
                // The first command of each term precedes the registrations of the workers.
                if index == 0 {
                    copies.shuffle(&mut rng);
                    copies.iter().for_each(|copy| merge_settings(&mut ledger, copy.get_settings()));
                }
                assert_eq!(get_values(&ledger), get_values(&expected), "seed {seed}");
                copies.push(ledger.clone());
            }
            ledger = copies.choose(&mut rng).unwrap().clone();
        }
    }
}

#[test]
fn settings_of_an_earlier_release_come_back_unless_they_were_changed() {
    let mut backup = LedgerPair::with_initial_version(2).leader;
    backup.apply(create_format_2_entry(create_drain(0, true))).unwrap();
    backup.apply(create_format_2_entry(Change::RotateSealingKey(SealingKeyId([1; 16])))).unwrap();
    let mut ledger = backup.clone();
    for change in [Change::SetPaused(true), create_drain(1, true), Change::RotateSealingKey(SealingKeyId([2; 16]))] {
        ledger.apply(create_format_2_entry(change)).unwrap();
    }
    ledger.apply(Command::ChangeSetting(create_drain(0, false), TermId(1))).unwrap();
    merge_settings(&mut backup, ledger.get_settings());
    assert_eq!(get_values(&backup), (true, SealingKeyId([2; 16]), vec!["1".to_owned()], Day(0)));
}

#[test]
fn ended_drains_take_bounded_space_and_do_not_return() {
    let (mut ledger, mut copies) = (LedgerPair::with_initial_version(2).leader, Vec::new());
    for index in 0..1000 {
        ledger.apply(Command::ChangeSetting(create_drain(index, true), TermId(1))).unwrap();
        copies.push(ledger.get_settings().clone());
        ledger.apply(Command::ChangeSetting(create_drain(index, false), TermId(1))).unwrap();
    }
    copies.iter().for_each(|copy| merge_settings(&mut ledger, copy));
    assert!(ledger.get_settings().draining_addresses.is_empty());
    assert!(borsh::object_length(ledger.get_settings()).unwrap() < 1000);
}

#[test]
fn a_setting_that_an_earlier_release_has_reset_outlasts_a_restore() {
    let mut backup = LedgerPair::with_initial_version(2).leader;
    backup.apply(create_format_2_entry(Change::SetPaused(true))).unwrap();
    let mut ledger = backup.clone();
    ledger.apply(create_format_2_entry(Change::SetPaused(false))).unwrap();
    merge_settings(&mut backup, ledger.get_settings());
    assert!(get_values(&backup) == get_values(&ledger), "the restore undoes the change");
}

#[test]
fn concurrent_changes_resolve_to_a_pause_and_a_drain_unless_the_primary_made_one() {
    let [mut active, mut stopped] = [(); 2].map(|()| LedgerPair::with_initial_version(2).leader);
    for (ledger, is_set, term_id) in [(&mut active, false, TermId(1)), (&mut stopped, true, TermId(2))] {
        for change in [Change::SetPaused(is_set), create_drain(0, is_set)] {
            ledger.apply(Command::ChangeSetting(change, term_id)).unwrap();
        }
    }
    for (own, other, term, expected) in
        [(&active, &stopped, 3, true), (&stopped, &active, 3, true), (&active, &stopped, 1, false)]
    {
        let (mut ledger, mut settings) = (own.clone(), own.get_settings().clone());
        settings.reconcile_copy(other.get_settings(), TermId(term));
        merge_settings(&mut ledger, &settings);
        assert_eq!(*ledger.get_settings(), settings);
        assert_eq!((settings.is_paused, !settings.draining_addresses.is_empty()), (expected, expected));
    }
}

#[test]
fn every_quorum_of_witnesses_includes_a_worker_with_the_withdrawal() {
    let list_ids = |mask: u32| BTreeSet::from_iter((0..7).filter(|id| mask >> id & 1 == 1));
    for (worker_count, copy_count) in [(1, 1), (3, 1), (2, 2), (3, 2), (4, 2), (6, 2), (4, 3), (6, 3)] {
        let mut backup = Settings::default();
        backup.add_witnesses(0..worker_count, copy_count);
        assert!(backup.intersects_witness_quorums(&(0..copy_count as u64).collect()));
        assert!(backup.has_witness_quorum(&(0..worker_count).collect()));
        let mut settings = backup.clone();
        settings.add_witnesses(4..7, copy_count);
        for stored_mask in (0..128).filter(|mask| settings.intersects_witness_quorums(&list_ids(*mask))) {
            for copy in [&backup, &settings] {
                let receipts = list_ids(!stored_mask).into_iter().map(|id| (id, copy.derive_witness_receipt(id)));
                assert!(!copy.is_approval_witnessed(Some(TermId(3)), &receipts.collect()));
            }
        }
    }
}

#[test]
fn a_change_of_the_current_term_keeps_its_value_and_the_witnesses_of_concurrent_approvals() {
    let empty = LedgerPair::with_initial_version(2).leader;
    let create_copy = |term: u64, is_approved: bool| {
        let mut ledger = empty.clone();
        set_approval(&mut ledger, term, is_approved);
        ledger
    };
    for is_approved in [false, true] {
        let mut ledger = create_copy(3, is_approved);
        let expected = ledger.get_settings().approval.clone();
        for term in [1, 2] {
            let (mut settings, mut copy) =
                (ledger.get_settings().clone(), create_copy(term, true).get_settings().clone());
            copy.add_witnesses([term].into_iter(), 1);
            settings.reconcile_copy(&copy, TermId(3));
            merge_settings(&mut ledger, &settings);
        }
        assert_eq!(ledger.get_settings().approval, expected);
        for (stored_ids, is_sufficient) in [(1..2, false), (2..3, false), (1..3, true)] {
            assert_eq!(ledger.get_settings().intersects_witness_quorums(&stored_ids.collect()), is_sufficient);
        }
    }
}

/// Returns a ledger before an approval with the witness 1, after it, after its withdrawal and after the confirmation.
fn list_withdrawal_states() -> [Ledger; 4] {
    let empty = LedgerPair::with_initial_version(2).leader;
    let mut approved = empty.clone();
    set_approval(&mut approved, 1, true);
    let mut settings = approved.get_settings().clone();
    settings.add_witnesses(1..2, 1);
    merge_settings(&mut approved, &settings);
    let mut withdrawn = approved.clone();
    set_approval(&mut withdrawn, 1, false);
    let mut confirmed = withdrawn.clone();
    confirmed.apply(Command::ConfirmWithdrawal(Box::new(withdrawn.get_settings().clone()))).unwrap();
    [empty, approved, withdrawn, confirmed]
}

/// Merges the `copy` of a worker that registers in the term 2.
fn register_copy(ledger: &mut Ledger, copy: &Ledger) {
    let mut settings = ledger.get_settings().clone();
    if !settings.covers(copy.get_settings()) {
        settings.reconcile_copy(copy.get_settings(), TermId(2));
        merge_settings(ledger, &settings);
    }
}

#[test]
fn a_confirmation_removes_its_witnesses_from_every_backup_in_every_order_of_the_copies() {
    let states = list_withdrawal_states();
    for (backup, repeats_withdrawal) in states.iter().flat_map(|backup| [(backup, false), (backup, true)]) {
        for order in [[1, 2, 3], [1, 3, 2], [2, 1, 3], [2, 3, 1], [3, 1, 2], [3, 2, 1]] {
            let mut ledger = backup.clone();
            if repeats_withdrawal {
                set_approval(&mut ledger, 2, false);
            }
            order.iter().for_each(|&index| register_copy(&mut ledger, &states[index]));
            let settings = ledger.get_settings();
            assert!(settings.approval.is_none() && settings.intersects_witness_quorums(&BTreeSet::new()), "{order:?}");
        }
    }
}

#[test]
fn a_late_confirmation_keeps_a_later_approval_and_the_witnesses_that_it_reuses() {
    let [_, _, mut ledger, confirmed] = list_withdrawal_states();
    set_approval(&mut ledger, 2, true);
    register_copy(&mut ledger, &confirmed);
    let settings = ledger.get_settings();
    assert!(settings.approval.is_some() && settings.has_witness_quorum(&[1].into()));
    assert!(!settings.intersects_witness_quorums(&BTreeSet::new()));
}

#[test]
fn a_witness_with_the_receipt_of_an_earlier_approval_counts_only_together_with_all_others() {
    let mut ledger = LedgerPair::with_initial_version(2).leader;
    set_approval(&mut ledger, 1, true);
    let mut earlier = ledger.get_settings().clone();
    earlier.add_witnesses(0..3, 2);
    merge_settings(&mut ledger, &earlier);
    set_approval(&mut ledger, 1, false);
    set_approval(&mut ledger, 1, true);
    let settings = ledger.get_settings();
    let [old, new] = [&earlier, settings].map(|copy| copy.derive_witness_receipt(0));
    for (receipts, expected) in [(vec![new, new], true), (vec![new, old], false), (vec![new, old, None], true)] {
        assert_eq!(settings.is_approval_witnessed(Some(TermId(2)), &(0..).zip(receipts).collect()), expected);
    }
}
