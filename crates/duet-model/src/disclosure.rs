//! Decides how much a session discloses about each rated row.
//!
//! A round's sum hides a contribution only among the other contributions to the same row. A row's *rate* is its
//! number of contributions per round. `docs/design/privacy.md` explains each limit, and `journal/sum-leakage.md` has the
//! measurements behind it.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};

use crate::mark::awaits_reversal;
use crate::participation::{Role, RowHistory};
use crate::row::{ACTIVITY_LANE, COUNT_LANE, MAX_RATER_COUNT, count_local_raters};
use crate::{ConfirmedRate, Mark, Participation, Row, SessionInput, Settings, UploadClass};

/// The lowest rate at which a row is frequent, if every round has the same devices.
pub(crate) const BASE_RATE: f32 = 2.0;
/// Added when the devices vary between rounds. At a Poisson rate of 7, 0.1% of contributions are alone.
const VARIATION_RATE: f32 = 5.0;
/// Added for each repeat. Evidence that a device rates a row grows with its repeats divided by the rate.
const REPEAT_RATE: f32 = 32.0;
/// The share of those two terms that a phone requires of the rate that it measures. It is well below 1 so that the
/// row's lanes, which all raters see alike, normally end their contributions first.
const MEASURED_RATE_SHARE: f32 = 0.5;

/// The rate from which a contribution has no noise, if every round has the same devices.
pub(crate) const NOISELESS_RATE: f32 = 7.0;
/// Added when the devices vary. A row must lose 99% of its raters before a noiseless contribution is often alone.
const VARIATION_NOISELESS_RATE: f32 = 200.0;
/// The signal share of a contribution to a rare row when the devices vary. It is all that such a row's embedding
/// learns from. If every round has the same devices it is zero, because two raters make a row frequent.
const RARE_SIGNAL_SHARE: f32 = 0.05;

/// The expected number of singleton contributions at which a bootstrap session stops adding rare rows. It keeps a few
/// large libraries from making most singleton updates.
const BOOTSTRAP_SINGLETON_BUDGET: f32 = 10.0;
/// The assumed probability that a contribution is alone at version 0, which has no counts to estimate it from.
const INITIAL_SINGLETON_PROBABILITY: f32 = 0.5;

/// What a session contributes to a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Disclosure {
    /// The largest share of the gradient's energy that is signal. The rest is noise.
    pub signal_share: f32,
    /// The row's rate since the phone last fetched it, or zero if that is unknown.
    pub rate: f32,
    /// The number of repeats by which the step has decayed.
    pub repeat_count: u32,
}

impl Disclosure {
    /// Returns the disclosure for a rare row. Such a contribution is often alone, and its length public, so no
    /// field may depend on the phone's history.
    pub fn create_rare(settings: &Settings) -> Self {
        Self {
            signal_share: Policy::new(settings.rounds_per_epoch, 0).get_rare_signal_share(),
            rate: 0.0,
            repeat_count: 0,
        }
    }

    /// Returns the disclosure for the differential-privacy mode, in which the operators add the noise.
    fn create_noiseless(repeat_count: u32) -> Self {
        Self { signal_share: 1.0, rate: 0.0, repeat_count }
    }
}

/// Returns a disclosure for each row of [`SessionInput::list_rows`], or `None` if the row is withheld, and the row's
/// history as of this fetch. `is_sampled` says that the phone may have more ratings than the session.
pub(crate) fn choose_disclosures(
    settings: &Settings,
    participation: &Participation,
    input: &SessionInput,
    (class, is_sampled): (UploadClass, bool),
    rng: &mut impl Rng,
) -> Vec<(Option<Disclosure>, RowHistory)> {
    let SessionInput { version, ratings, rated_rows, .. } = *input;
    let session = participation.session_count;
    let policy = Policy::new(settings.rounds_per_epoch, version);
    // A row that is new in a sampled session may have been rated long ago, so it is treated as old.
    let first_session = if is_sampled { 0 } else { session };

    let mut choices = Vec::new();
    let (mut rare_indices, mut cover_index) = (Vec::new(), None);
    for (index, (row_index, row)) in input.list_rows().enumerate() {
        let previous = participation.histories.get(&row_index);
        let mut history = RowHistory {
            first_session: previous.map_or(first_session, |previous| previous.first_session),
            version,
            activity: row[ACTIVITY_LANE],
            role: previous.map_or(Role::Uncounted, |previous| previous.get_role(row, version)),
        };
        if awaits_reversal(row) {
            (history.version, history.activity) =
                previous.map_or((RowHistory::NO_VERSION, 0), |previous| (previous.version, previous.activity));
        }
        let is_rated = index < ratings.len();
        let repeat_count = history.count_repeats(session);
        let disclosure = match &settings.noise {
            Some(noise) => (is_rated && session < noise.max_session_count && !awaits_reversal(row))
                .then(|| Disclosure::create_noiseless(repeat_count)),
            None if !is_rated && history.role != Role::Cover => {
                cover_index = (rng.random::<f32>() < policy.compute_cover_probability(row)).then_some(index);
                None
            }
            None => {
                let disclosure = policy.disclose_if_frequent(row, previous, repeat_count);
                // Anyone can cause a reversal, so one must not make a phone send a rare row twice while the lists vary.
                let is_unsent =
                    history.role == Role::Uncounted || history.role == Role::Reversed && policy.absence == 0.0;
                if disclosure.is_none() && is_unsent {
                    rare_indices.push(index);
                }
                disclosure
            }
        };
        choices.push((disclosure, history));
    }
    let chosen_indices = if class.is_library() {
        choose_bootstrap_rows(rare_indices, version, rated_rows, rng).into_iter().chain(cover_index).collect()
    } else {
        // A single row cannot be grouped with another row of its round.
        Vec::from_iter(rare_indices.choose(rng).copied().or(cover_index))
    };
    for index in chosen_indices {
        choices[index].0 = Some(Disclosure::create_rare(settings));
    }
    choices
}

/// Returns those of `indices` that are least likely to be alone, until they exhaust [`BOOTSTRAP_SINGLETON_BUDGET`].
fn choose_bootstrap_rows(mut indices: Vec<usize>, version: u64, fetched: &[Row], rng: &mut impl Rng) -> Vec<usize> {
    let get_rate =
        |index: usize| limit_rate(&fetched[index], count_local_raters(&fetched[index]) as f32 / version.max(1) as f32);
    indices.shuffle(rng);
    indices.sort_by(|&left, &right| get_rate(right).total_cmp(&get_rate(left)));
    let mut expected_singleton_count = 0.0;
    let is_within_budget = |&index: &usize| {
        // The Poisson probability that no other phone contributes in the same round.
        expected_singleton_count += if version == 0 { INITIAL_SINGLETON_PROBABILITY } else { (-get_rate(index)).exp() };
        expected_singleton_count <= BOOTSTRAP_SINGLETON_BUDGET
    };
    indices.into_iter().take_while(is_within_budget).collect()
}

/// Returns the operators' rate of a row whose lanes are unreliable.
fn get_confirmed_rate(row: &Row) -> Option<ConfirmedRate> {
    Mark::from_fetched_row(row)?.get_rate()
}

/// Returns a `rate` that was derived from the lanes of `row`, without what one upload can have forged.
fn limit_rate(row: &Row, rate: f32) -> f32 {
    get_confirmed_rate(row).map_or(rate, |confirmed| rate.min(confirmed.rate))
}

/// The limits that apply to the rows of one version.
pub(crate) struct Policy {
    version: u64,
    rounds_per_epoch: f32,
    /// The probability that a given device is absent from a round. Without absences, the lists reveal nothing.
    absence: f32,
}

impl Policy {
    pub fn new(rounds_per_epoch: u32, version: u64) -> Self {
        let rounds_per_epoch = rounds_per_epoch as f32;
        Self { version, rounds_per_epoch, absence: 1.0 - 1.0 / rounds_per_epoch }
    }

    /// Returns the disclosure for a row if both its lanes and the phone's own measurement show that it is frequent.
    fn disclose_if_frequent(&self, row: &Row, previous: Option<&RowHistory>, repeat_count: u32) -> Option<Disclosure> {
        let (rate, round_count) = self.measure_rate(row, previous)?;
        // With one round an epoch, only the repeats of a row's new raters can confirm their number.
        let is_new = previous.is_none_or(|previous| !previous.is_established(self.version, repeat_count));
        let min_rate = if self.absence == 0.0 && is_new { rate.min(BASE_RATE) } else { 0.0 };
        // A mean over more than an epoch is weak evidence that the other raters are still contributing.
        let assured_rate = limit_rate(row, rate).max(min_rate) * (self.rounds_per_epoch / round_count).min(1.0);
        let is_frequent = self.is_open(row, repeat_count)
            && assured_rate >= self.compute_min_rate(MEASURED_RATE_SHARE, repeat_count as f32);
        let signal_share = assured_rate / (NOISELESS_RATE + self.absence * VARIATION_NOISELESS_RATE);
        is_frequent.then_some(Disclosure {
            signal_share: signal_share.clamp(self.get_rare_signal_share(), 1.0),
            rate,
            repeat_count,
        })
    }

    /// Returns the row's rate, and the number of rounds over which it was measured.
    fn measure_rate(&self, row: &Row, previous: Option<&RowHistory>) -> Option<(f32, f32)> {
        if let Some((_, rate)) = Mark::from_fetched_row(row).and_then(Mark::get_pending_traffic) {
            return (self.absence == 0.0 || previous.is_some()).then_some((rate, 1.0));
        }
        if self.absence == 0.0 && row[ACTIVITY_LANE] == row[COUNT_LANE] {
            // No rater has repeated yet, and all of them are in the next round, so they all start in it together.
            return Some((row[COUNT_LANE] as f32, 1.0));
        }
        let previous = previous.filter(|previous| previous.version != RowHistory::NO_VERSION)?;
        if let Some(ConfirmedRate { rate, is_restored: true, .. }) = get_confirmed_rate(row) {
            return Some((rate, 1.0));
        }
        let round_count = self.version.saturating_sub(previous.version).max(1);
        let mut active_round_count = round_count;
        if let Some(age) = Mark::from_fetched_row(row).and_then(|mark| mark.get_reversal_age(self.version)) {
            if self.absence == 0.0 && age <= round_count {
                // A reversal has removed the activity since the last fetch, so all raters start again together.
                return Some((count_local_raters(row) as f32, age.saturating_sub(1).max(1) as f32));
            }
            // The reversed round has no activity, and phones left the row out in the next one.
            let idle_round_count =
                [age, age.saturating_sub(1)].iter().filter(|age| (1..=round_count).contains(age)).count();
            active_round_count = round_count.saturating_sub(idle_round_count as u64).max(1);
        }
        Some((
            row[ACTIVITY_LANE].wrapping_sub(previous.activity) as f32 / active_round_count as f32,
            round_count as f32,
        ))
    }

    /// Returns whether the row's lanes and mark allow repeats. All raters read the same ones, so they stop at the same
    /// version and none is left to contribute alone. If the lanes are unreliable, the row must also allow the phone's own
    /// `repeat_count` at its confirmed rate.
    fn is_open(&self, row: &Row, repeat_count: u32) -> bool {
        let is_limiting = |limit: ConfirmedRate| {
            let is_too_low = self.absence > 0.0 && limit.rate < self.compute_min_rate(1.0, repeat_count as f32);
            limit.is_closed || !limit.is_restored && is_too_low
        };
        !get_confirmed_rate(row).is_some_and(is_limiting)
            && self.has_enough_raters(row[COUNT_LANE].max(0).cast_unsigned(), row[ACTIVITY_LANE])
    }

    /// Returns whether `rater_count` raters are enough for the repeats that they have made on average, if `activity` is the
    /// row's activity lane.
    pub fn has_enough_raters(&self, rater_count: u32, activity: i32) -> bool {
        let rater_count = rater_count.max(1) as f32;
        let mean_repeat_count = (activity.cast_unsigned() as f32 / rater_count - 1.0).max(0.0);
        // A count at its cap is only a lower bound on the raters, so the measured rate decides alone.
        rater_count >= MAX_RATER_COUNT as f32
            || rater_count / self.rounds_per_epoch >= self.compute_min_rate(1.0, mean_repeat_count)
    }

    /// Returns the probability that a candidate becomes a cover row. A row that could have a single rater always does.
    /// Other rows are rare only if the devices vary, and take cover in proportion to their raters, who thus outnumber it.
    fn compute_cover_probability(&self, row: &Row) -> f32 {
        match count_local_raters(row) {
            ..=1 => 1.0,
            rater_count => self.absence * rater_count as f32 / self.rounds_per_epoch / self.compute_min_rate(1.0, 0.0),
        }
    }

    fn compute_min_rate(&self, share: f32, repeat_count: f32) -> f32 {
        BASE_RATE + share * self.absence * (VARIATION_RATE + REPEAT_RATE * repeat_count)
    }

    fn get_rare_signal_share(&self) -> f32 {
        self.absence * RARE_SIGNAL_SHARE
    }
}

impl RowHistory {
    /// Returns whether the phone's next contribution adds it to the rater count of `row`.
    pub fn is_countable(&self, row: &Row) -> bool {
        matches!(self.role, Role::Uncounted | Role::Reversed) && row[COUNT_LANE] < MAX_RATER_COUNT as i32
    }

    /// Returns the phone's role in `row` of `version`, whose mark may say that the count no longer includes the phone.
    fn get_role(&self, row: &Row, version: u64) -> Role {
        match (self.role, Mark::from_fetched_row(row)) {
            (Role::RaterSince(round), Some(mark)) if mark.reverses_round(round, version) => Role::Reversed,
            (role, _) => role,
        }
    }

    /// Returns whether the row counted the phone before the round that produced `version`.
    fn is_established(&self, version: u64, repeat_count: u32) -> bool {
        match self.role {
            Role::Uncounted | Role::Reversed => false,
            Role::Rater => true,
            Role::Cover => repeat_count > 0,
            Role::RaterSince(round) => round.saturating_add(1) < version,
        }
    }

    /// Returns the number of sessions before `session` in which the row's rate could have been known.
    fn count_repeats(&self, session: u32) -> u32 {
        session.saturating_sub(self.first_session).saturating_sub(1)
    }
}
