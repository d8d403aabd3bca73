//! Copies of the settings merge to the latest confirmed values, in whichever order they arrive.

use duet_ledger::{Change, Command, Ledger, LogEntry, Settings, TermId};
use duet_protocol::{Day, SealingKeyId, decode, encode};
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
