//! Phones and the guard together on one row, after forged counts, a restore, an import or a reversal.

use duet_model::{
    ACTIVITY_LANE, COUNT_LANE, DEFAULT_MAX_STALENESS, DIMENSION, DeviceCounts, DeviceLimits, Findings, Guard,
    GuardOptions, GuardState, MARK_LANE, Participation, Rating, Rescaling, Row, SessionInput, Settings, Track, Update,
    train,
};
use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;

const ROUND_SIZE: u32 = 1_000;
const ZERO: Row = [0; _];
/// No range check precedes the guard here, so it gets any sum and may reverse the row.
const GUARD_OPTIONS: GuardOptions = GuardOptions {
    catalog_rows: 1,
    max_staleness: DEFAULT_MAX_STALENESS,
    checks_every_row: false,
    has_unchecked_uploads: true,
};

/// A deployment with one row. Each phone rates it, and uploads once an epoch.
#[derive(Clone)]
struct Deployment {
    settings: Settings,
    version: u64,
    row: Row,
    state: GuardState,
    findings: Findings,
    phones: Vec<Participation>,
}

impl Deployment {
    fn new(rounds_per_epoch: u32, phone_count: usize) -> Self {
        Self {
            settings: Settings { rounds_per_epoch, ..Settings::default() },
            version: 0,
            row: ZERO,
            state: GuardState::default(),
            findings: Findings::default(),
            phones: vec![Participation::default(); phone_count],
        }
    }

    fn train_phone(&self, index: usize) -> Update {
        let mut row = self.row;
        row[MARK_LANE] = self.findings.marks.get(&0).map_or(0, |mark| mark.encode() as i32);
        let ratings = &[Rating { row: 0, value: 5.0 }];
        let input = SessionInput {
            version: self.version,
            ratings,
            rated_rows: &[row],
            skips_padding: true,
            ..SessionInput::default()
        };
        let mut rng = ChaCha12Rng::seed_from_u64(self.version << 32 | index as u64);
        train(&self.settings, &self.phones[index], input, &mut rng)
    }

    /// Runs a round that also has an upload of `sum`. Returns the number of the phones' contributions.
    fn run_round(&mut self, mut sum: Row) -> usize {
        let (rounds_per_epoch, mut contribution_count) = (self.settings.rounds_per_epoch as usize, 0);
        for index in (self.version as usize % rounds_per_epoch..self.phones.len()).step_by(rounds_per_epoch) {
            let update = self.train_phone(index);
            self.phones[index].record_ack(&update.pending, self.version);
            for (_, lanes) in &update.rows {
                contribution_count += 1;
                add_lanes(&mut sum, lanes);
            }
        }
        self.publish_version(ROUND_SIZE, &sum);
        contribution_count
    }

    fn run_epochs(&mut self, epoch_count: u32) -> usize {
        (0..epoch_count * self.settings.rounds_per_epoch).map(|_| self.run_round(ZERO)).sum()
    }

    fn restore_row(&mut self, row: Row) {
        self.row = row;
        self.state.record_restore(0, self.version);
        self.publish_version(0, &ZERO);
    }

    fn publish_version(&mut self, upload_count: u32, sum: &Row) {
        self.findings.reversals.iter().for_each(|(_, lanes)| add_lanes(&mut self.row, lanes));
        let guard = Guard::from_settings(&self.settings, GUARD_OPTIONS).unwrap();
        let mut check = guard.start_round(&mut self.state, self.version, upload_count, 1);
        check.inspect_row(0, &self.row, sum);
        add_lanes(&mut self.row, sum);
        (self.findings, self.version) = (check.finish(), self.version + 1);
    }
}

fn add_lanes(row: &mut Row, lanes: &Row) {
    row.iter_mut().zip(lanes).for_each(|(sum, lane)| *sum = sum.wrapping_add(*lane));
}

/// Returns how often the only rater of a row repeats, when it is the next phone to upload after each round. Each of
/// `forged_rounds` has an upload that claims as many new raters as the round allows.
fn count_lone_repeats(rounds_per_epoch: u32, forged_rounds: &[u64]) -> usize {
    let mut deployment = Deployment::new(rounds_per_epoch, 1);
    assert_eq!(deployment.run_round(ZERO), 1);
    let run_round = |round| {
        let mut sum = ZERO;
        sum[COUNT_LANE..=ACTIVITY_LANE].fill(if forged_rounds.contains(&round) { ROUND_SIZE as i32 } else { 0 });
        deployment.publish_version(ROUND_SIZE, &sum);
        assert_eq!(deployment.findings.reversals, []);
        deployment.train_phone(0).rows.len()
    };
    (1..1_000).map(run_round).sum()
}

#[test]
fn one_forged_upload_makes_no_rater_repeat_a_rare_row() {
    for (rounds_per_epoch, forged_round) in [(2, 1), (2, 30), (20, 1), (20, 30), (100, 150)] {
        assert_eq!(count_lone_repeats(rounds_per_epoch, &[forged_round]), 0, "rounds_per_epoch={rounds_per_epoch}");
    }
}

#[test]
fn a_frequent_row_keeps_learning_after_an_exact_restore() {
    for rounds_per_epoch in [1, 3, 10] {
        let mut deployment = Deployment::new(rounds_per_epoch, 400 * rounds_per_epoch as usize);
        deployment.run_epochs(2);
        let earlier_row = deployment.row;
        deployment.run_epochs(1);
        let exported_row = Track::decode(&deployment.settings, &deployment.row).encode(&deployment.settings);
        for row in [earlier_row, exported_row] {
            let mut deployment = deployment.clone();
            deployment.restore_row(row);
            let counts = [(); 4].map(|()| deployment.run_epochs(1));
            assert_eq!(counts, [deployment.phones.len(); 4], "rounds_per_epoch={rounds_per_epoch}");
        }
    }
}

#[test]
fn a_row_keeps_its_raters_and_learns_again_after_a_restore_to_before_them() {
    for (rounds_per_epoch, phone_count) in [(1, 20), (3, 1_200), (10, 4_000)] {
        let mut deployment = Deployment::new(rounds_per_epoch, phone_count);
        deployment.run_epochs(1);
        let get_bias = |deployment: &Deployment| Track::decode(&deployment.settings, &deployment.row).bias;
        let learned_bias = get_bias(&deployment);
        deployment.row = Rescaling::from_settings(&deployment.settings).rescale_row(&ZERO, &deployment.row);
        deployment.publish_version(0, &ZERO);
        assert_eq!(get_bias(&deployment), 0.0);
        deployment.run_epochs(6);
        assert_eq!(deployment.row[COUNT_LANE], phone_count as i32, "the row has lost its raters");
        assert!(get_bias(&deployment) > 0.9 * learned_bias, "rounds_per_epoch={rounds_per_epoch}");
    }
}

#[test]
fn a_frequent_row_keeps_learning_when_its_raters_return_as_a_surge() {
    for (rounds_per_epoch, has_history) in [(2, false), (4, false), (10, true), (20, true)] {
        let mut deployment = Deployment::new(rounds_per_epoch, 400 * rounds_per_epoch as usize);
        deployment.run_epochs(2);
        match has_history {
            // The phones of another region fill these rounds.
            true => (0..rounds_per_epoch / 2).for_each(|_| deployment.publish_version(ROUND_SIZE, &ZERO)),
            // The deployment has run without a guard so far.
            false => deployment.state = GuardState::default(),
        }
        let counts = [(); 2].map(|()| deployment.run_epochs(1));
        assert_eq!(counts, [deployment.phones.len(); 2], "rounds_per_epoch={rounds_per_epoch}");
    }
}

#[test]
fn a_frequent_row_keeps_learning_after_a_reversal() {
    for rounds_per_epoch in [1, 2, 3, 10] {
        let mut deployment = Deployment::new(rounds_per_epoch, 200 * rounds_per_epoch as usize);
        deployment.run_epochs(2);
        deployment.run_round([1 << 20; _]);
        deployment.run_epochs(3);
        assert_eq!(deployment.run_epochs(1), deployment.phones.len(), "rounds_per_epoch={rounds_per_epoch}");
    }
}

#[test]
fn a_row_that_is_imported_at_the_count_cap_learns() {
    for rounds_per_epoch in [1, 5] {
        let mut deployment = Deployment::new(rounds_per_epoch, 1_000);
        deployment.row = Track { embedding: [0.1; _], bias: 0.0, rater_count: 1 << 20 }.encode(&deployment.settings);
        deployment.run_epochs(2);
        assert_eq!(deployment.run_epochs(1), 1_000, "rounds_per_epoch={rounds_per_epoch}");
    }
}

/// The device starts in `first_round` and then tries every round, among a population that takes turns.
#[test]
fn a_device_that_keeps_forging_makes_no_rater_repeat_a_rare_row() {
    for (rounds_per_epoch, first_round) in [(200, 1), (200, 196), (100, 97), (26, 1), (26, 22)] {
        let mut counts = DeviceCounts::default();
        let is_listed = |&round: &u64| {
            counts.start_round(round, rounds_per_epoch);
            (1..=10).for_each(|device| counts.record_listing(round % u64::from(rounds_per_epoch) * 10 + device));
            let is_listed = round >= first_round && !counts.is_limited(DeviceLimits::DEFAULT, 0, 0);
            if is_listed {
                counts.record_listing(0);
            }
            is_listed
        };
        let forged_rounds = Vec::from_iter((0..1_000).filter(is_listed));
        assert!(forged_rounds.len() >= 20);
        assert_eq!(count_lone_repeats(rounds_per_epoch, &forged_rounds), 0, "rounds_per_epoch={rounds_per_epoch}");
    }
}

#[test]
fn two_forged_uploads_make_no_rater_repeat_a_rare_row() {
    assert_eq!(count_lone_repeats(20, &[1, 2]), 0, "the rater repeats alone");
}

/// Both operators see the stale upload's base version, which names its device.
#[test]
fn a_stale_upload_is_not_alone_in_a_row_that_awaits_its_reversal() {
    let mut deployment = Deployment::new(2, 800);
    deployment.run_epochs(2);
    let stale_update = deployment.train_phone(1);
    deployment.run_round([1 << 20; _]);
    assert!(deployment.run_round(stale_update.rows[0].1) > 0, "the stale upload is alone in the row");
}

#[test]
fn one_forged_upload_makes_no_rater_repeat_in_a_formerly_popular_row() {
    let mut deployment = Deployment::new(4, 1_600);
    deployment.run_epochs(1);
    deployment.phones.truncate(1);
    deployment.run_epochs(4);
    assert!(deployment.train_phone(0).rows.is_empty());
    let mut sum = ZERO;
    sum[ACTIVITY_LANE] = ROUND_SIZE as i32;
    deployment.publish_version(ROUND_SIZE, &sum);
    assert!(deployment.train_phone(0).rows.is_empty(), "the rater repeats alone");
}

#[test]
fn one_forged_upload_makes_no_rater_repeat_with_one_round_an_epoch() {
    assert_eq!(count_lone_repeats(1, &[1]), 0, "the rater repeats alone");
}

/// Otherwise the count lane would show which rows the stale upload is new in.
#[test]
fn a_row_that_awaits_its_reversal_gets_the_usual_counts() {
    for (rounds_per_epoch, round_count) in [(1, 3), (4, 1), (4, 5), (10, 3), (10, 25)] {
        let mut deployment = Deployment::new(rounds_per_epoch, 200 * rounds_per_epoch as usize);
        (0..round_count).for_each(|_| _ = deployment.run_round(ZERO));
        let [clean_counts, counts] = [ZERO, [1 << 20; _]].map(|sum| {
            let mut deployment = deployment.clone();
            deployment.run_round(sum);
            let rows = deployment.train_phone(deployment.version as usize % rounds_per_epoch as usize).rows;
            Vec::from_iter(rows.iter().map(|(_, lanes)| (lanes[COUNT_LANE], lanes[ACTIVITY_LANE])))
        });
        assert!(counts == clean_counts && counts.len() == 1, "round {round_count} of {rounds_per_epoch}: {counts:?}");
    }
}

#[test]
fn raters_who_join_in_any_groups_repeat_together_with_one_round_an_epoch() {
    for phone_counts in [[1, 2, 2, 2], [1, 3, 3, 3], [1, 2, 5, 5], [2, 3, 3, 3], [3, 3, 40, 40], [1, 1, 40, 41]] {
        let mut deployment = Deployment::new(1, 0);
        for phone_count in phone_counts {
            let new_count = phone_count - deployment.phones.len();
            deployment.phones.resize(phone_count, Participation::default());
            assert!(deployment.run_round(ZERO) != 1 || new_count == 1, "{phone_counts:?}");
        }
        assert_eq!(deployment.run_epochs(3), 3 * deployment.phones.len(), "{phone_counts:?}");
    }
}

#[test]
fn reversals_make_no_rater_repeat_a_rare_row() {
    for rounds_per_epoch in [1, 2, 20] {
        let mut deployment = Deployment::new(rounds_per_epoch, 1);
        assert_eq!(deployment.run_round(ZERO), 1);
        assert_eq!((0..100).map(|_| deployment.run_round([1 << 20; _])).sum::<usize>(), 0);
    }
}

/// Whether a phone of any round would contribute, at each version, is the same as without the imported raters.
#[test]
fn all_raters_of_an_imported_row_stop_at_the_same_version() {
    let list_contributor_counts = |imported_count| {
        let mut deployment = Deployment::new(20, 300);
        deployment.row[COUNT_LANE] = imported_count;
        deployment.run_epochs(1);
        let run_round = |_| {
            deployment.run_round(ZERO);
            (10..20).map(|index| deployment.train_phone(index).rows.len()).sum::<usize>()
        };
        Vec::from_iter((0..8).map(run_round))
    };
    for imported_count in [0, 300, 100_000] {
        assert_eq!(list_contributor_counts(imported_count), [10, 10, 10, 10, 10, 0, 0, 0], "{imported_count} imported");
    }
}

/// Returns the lanes that the only rater of a row sends after an upload in the round of its first contribution has claimed
/// `forged_count` raters.
fn train_after_forgery(rounds_per_epoch: u32, forged_count: i32) -> Option<Row> {
    let (mut deployment, mut sum) = (Deployment::new(rounds_per_epoch, 1), ZERO);
    sum[COUNT_LANE..=ACTIVITY_LANE].fill(forged_count);
    deployment.run_round(sum);
    deployment.train_phone(0).rows.first().map(|(_, lanes)| *lanes)
}

/// Up to 16 contributions are no surge. With one round an epoch, an honest second rater causes a repeat too. The row's
/// embedding is zero, so the embedding lanes hold only noise.
#[test]
fn a_forgery_of_any_size_removes_no_noise_from_a_rare_row() {
    for forged_count in [1, 7, 15, 999] {
        assert_eq!(train_after_forgery(2, forged_count), None, "forged_count={forged_count}");
        let lanes = train_after_forgery(1, forged_count).unwrap();
        assert!(lanes[..DIMENSION].iter().filter(|&&lane| lane != 0).count() > 40, "{forged_count}: {lanes:?}");
    }
}

#[test]
fn raters_count_themselves_again_after_their_uploads_are_rejected() {
    let mut deployment = Deployment::new(1, 12);
    for index in 0..8 {
        let update = deployment.train_phone(index);
        let undo = deployment.phones[index].record_update(&update.pending).unwrap();
        deployment.phones[index].undo_update(&undo, &deployment.settings);
    }
    deployment.run_epochs(6);
    assert_eq!(deployment.row[COUNT_LANE], 12, "the row has lost its raters");
}

mod known_issues {
    use super::*;

    /// The sums are those of a real hit that lasts for an eighth of an epoch.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the rater repeats alone")]
    fn many_forging_devices_make_no_rater_repeat_a_rare_row() {
        assert_eq!(count_lone_repeats(200, &Vec::from_iter(1..=25)), 0, "the rater repeats alone");
    }
}
