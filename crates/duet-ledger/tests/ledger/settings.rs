//! Copies of the settings merge to the latest confirmed values, in whichever order they arrive.

use duet_ledger::{Change, Command, Ledger, Settings, TermId};
use duet_protocol::{Day, SealingKeyId};
use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::fixture::LedgerPair;

fn merge_settings(ledger: &mut Ledger, settings: &Settings) {
    ledger.apply(Command::MergeSettings(Box::new(settings.clone()))).unwrap();
    assert!(ledger.get_settings().covers(settings));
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
    backup.apply(Command::Configure(create_drain(0, true))).unwrap();
    backup.apply(Command::Configure(Change::RotateSealingKey(SealingKeyId([1; 16])))).unwrap();
    let mut ledger = backup.clone();
    for change in [Change::SetPaused(true), create_drain(1, true), Change::RotateSealingKey(SealingKeyId([2; 16]))] {
        ledger.apply(Command::Configure(change)).unwrap();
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

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the restore undoes the change")]
    fn a_setting_that_an_earlier_release_has_reset_outlasts_a_restore() {
        let mut backup = LedgerPair::with_initial_version(2).leader;
        backup.apply(Command::Configure(Change::SetPaused(true))).unwrap();
        let mut ledger = backup.clone();
        ledger.apply(Command::Configure(Change::SetPaused(false))).unwrap();
        merge_settings(&mut backup, ledger.get_settings());
        assert!(get_values(&backup) == get_values(&ledger), "the restore undoes the change");
    }
}
