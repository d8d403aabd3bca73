//! Public training parameters, identical for phones and both operators.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::NoiseSettings;
use crate::row::MAX_UPLOADS_IN_FLIGHT;

/// The default minimum number of distinct devices in a round. Linking on FilmTrust exceeds 1% in rounds of 200, and
/// from rated rows alone in rounds of 500 (`docs/design/privacy.md`).
pub const DEFAULT_MIN_ROUND_SIZE: u32 = 1_000;
/// The lowest `min_round_size` at which phones of the ranking rule send their full signal.
pub const SAFE_RANKING_ROUND_SIZE: u32 = 4_000;

/// The default number of versions on which the uploads of one round can have been trained.
pub const DEFAULT_MAX_STALENESS: u32 = 16;

/// The `unit` of a new deployment. Most rows' round totals then fit in 8 bits (`journal/rule-unit.md`).
pub const DEFAULT_UNIT: u32 = 8;
/// The largest `unit`. It is that of the differential-privacy mode, and of every file that names no unit.
pub const MAX_UNIT: u32 = 64;

/// Public training parameters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Mean of all ratings.
    pub rating_mean: f64,
    /// Standard deviation of all ratings.
    pub rating_deviation: f64,
    /// Lowest rating. Predictions are clamped to it.
    pub min_rating: f64,
    /// Highest rating. Predictions are clamped to it.
    pub max_rating: f64,
    /// Number of rounds in which every phone uploads about once: active devices divided by the round size.
    /// Too low a value weakens the protection against naming devices; too high a value slows training.
    pub rounds_per_epoch: u32,
    /// The lane value that stands for 1 in an embedding or bias sum: a power of two up to [`MAX_UNIT`]. A lower unit
    /// makes the rounds' totals smaller, and so cheaper for the operators to compute, and adds rounding noise.
    /// The differential-privacy mode always uses [`MAX_UNIT`], because it truncates instead of rounding at random.
    #[serde(default = "get_max_unit", skip_serializing_if = "is_max_unit")]
    pub unit: u32,
    /// Turns on the differential-privacy mode, which bounds what the sums reveal about any listener. It is off
    /// by default because it costs most of the model's quality unless rows have many thousands of raters.
    /// Turn it on when a formal guarantee is required. See `journal/differential-privacy.md`.
    pub noise: Option<NoiseSettings>,
    /// Who computes the updates.
    #[serde(skip_serializing_if = "is_built_in")]
    pub rule: Rule,
}

/// The source of a deployment's updates.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// The SDK's rating rule, which minimizes the error of predicted ratings. It is the rule of every file that names none.
    #[serde(alias = "rating")]
    BuiltIn,
    /// The app computes its own updates. Their bounds are unknown, so there is no guard.
    AppSupplied,
    /// The SDK's ranking rule, which learns which tracks the same listeners choose.
    Ranking,
}

impl Rule {
    /// Returns the lowest `min_round_size` at which the rule has its full quality within the limits of `docs/design/privacy.md`.
    pub fn get_safe_round_size(self) -> u32 {
        if self == Self::Ranking { SAFE_RANKING_ROUND_SIZE } else { DEFAULT_MIN_ROUND_SIZE }
    }
}

impl std::fmt::Display for Rule {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// A configuration that cannot be trained safely.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A setting is outside its range.
    #[error("{name} is {value}, but must be {requirement}")]
    InvalidSetting {
        /// The name of the setting.
        name: &'static str,
        /// The value that was given.
        value: f64,
        /// The accepted range.
        requirement: &'static str,
    },
    /// So many uploads can be trained on one version that a lane could overflow.
    #[error(
        "max_round_size {max_round_size} with max_staleness {max_staleness} could overflow a lane: \
         max_round_size * (max_staleness + 1) must be at most {MAX_UPLOADS_IN_FLIGHT}"
    )]
    PossibleOverflow {
        /// The most uploads in a round.
        max_round_size: u32,
        /// The most versions by which an upload may be old.
        max_staleness: u32,
    },
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            rating_mean: 3.5,
            rating_deviation: 1.1,
            min_rating: 1.0,
            max_rating: 5.0,
            rounds_per_epoch: 200,
            unit: DEFAULT_UNIT,
            noise: None,
            rule: Rule::BuiltIn,
        }
    }
}

impl Settings {
    /// Returns the default settings of data that names no unit.
    pub fn create_with_max_unit() -> Self {
        Self { unit: MAX_UNIT, ..Self::default() }
    }

    /// Returns the unit in which the rows are stored.
    pub fn get_effective_unit(&self) -> u32 {
        if self.noise.is_some() { MAX_UNIT } else { self.unit }
    }

    /// Checks every setting, and that no lane can overflow when rounds have up to `max_round_size`
    /// uploads and an upload is up to `max_staleness` versions old.
    pub fn validate(&self, max_round_size: u32, max_staleness: u32) -> Result<(), Error> {
        let (min, max, mean) = (self.min_rating, self.max_rating, self.rating_mean);
        require(min.is_finite(), "min_rating", min, "finite")?;
        require(max.is_finite() && max >= min, "max_rating", max, "finite and at least min_rating")?;
        require((min..=max).contains(&mean), "rating_mean", mean, "between min_rating and max_rating")?;
        let deviation = self.rating_deviation;
        require(deviation.is_finite() && deviation > 0.0, "rating_deviation", deviation, "finite and positive")?;
        require(self.rounds_per_epoch > 0, "rounds_per_epoch", self.rounds_per_epoch.into(), "positive")?;
        let unit = self.unit;
        require(unit.is_power_of_two() && unit <= MAX_UNIT, "unit", unit.into(), "1, 2, 4, 8, 16, 32 or 64")?;
        if let Some(noise) = &self.noise {
            noise.validate()?;
        }
        if u64::from(max_round_size) * (u64::from(max_staleness) + 1) > MAX_UPLOADS_IN_FLIGHT {
            return Err(Error::PossibleOverflow { max_round_size, max_staleness });
        }
        Ok(())
    }

    /// Returns whether `value` is on the rating scale. A bound counts even if `f32` cannot represent it exactly.
    pub fn is_valid_rating(&self, value: f32) -> bool {
        value.is_finite() && (self.min_rating as f32..=self.max_rating as f32).contains(&value)
    }

    /// Converts a rating to standard deviations from the mean. The result is finite for any `value`.
    pub(crate) fn standardize_rating(&self, value: f32) -> f32 {
        /// Keeps the sums of squares far inside the range of `f32`.
        const LIMIT: f64 = 100.0;
        let clamped = f64::from(value).max(self.min_rating).min(self.max_rating);
        ((clamped - self.rating_mean) / self.rating_deviation).clamp(-LIMIT, LIMIT) as f32
    }

    /// Converts standard deviations from the mean to a rating, clamped to the rating range.
    pub(crate) fn convert_to_rating(&self, standardized: f32) -> f32 {
        let rating = self.rating_mean + self.rating_deviation * f64::from(standardized);
        rating.max(self.min_rating).min(self.max_rating) as f32
    }
}

fn is_built_in(rule: &Rule) -> bool {
    *rule == Rule::BuiltIn
}

fn is_max_unit(unit: &u32) -> bool {
    *unit == MAX_UNIT
}

fn get_max_unit() -> u32 {
    MAX_UNIT
}

pub(crate) fn require(is_valid: bool, name: &'static str, value: f64, requirement: &'static str) -> Result<(), Error> {
    is_valid.then_some(()).ok_or(Error::InvalidSetting { name, value, requirement })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validation_refuses_rounds_that_could_overflow() {
        let settings = Settings::default();
        for (max_round_size, max_staleness) in [(1, 16), (200_000, 16), (371_536, 16), (6_000_000, 0)] {
            assert_eq!(settings.validate(max_round_size, max_staleness), Ok(()));
        }
        for (max_round_size, max_staleness) in [(371_537, 16), (200_000, 31), (u32::MAX, u32::MAX)] {
            let expected = Error::PossibleOverflow { max_round_size, max_staleness };
            assert_eq!(settings.validate(max_round_size, max_staleness), Err(expected));
        }
    }

    #[test]
    fn the_rating_scale_includes_bounds_that_f32_rounds_outward() {
        let settings = Settings { min_rating: 0.7, max_rating: 4.3, ..Settings::default() };
        assert!(f64::from(0.7_f32) < 0.7 && f64::from(4.3_f32) > 4.3);
        assert!([0.7, 2.0, 4.3].into_iter().all(|value| settings.is_valid_rating(value)));
        assert!(![0.69, 4.31, f32::NAN, f32::INFINITY].into_iter().any(|value| settings.is_valid_rating(value)));
    }

    #[test]
    fn validation_names_the_invalid_setting() {
        let noise = |noise_multiplier, max_session_count| Some(NoiseSettings { noise_multiplier, max_session_count });
        for (name, settings) in [
            ("min_rating", Settings { min_rating: f64::NAN, ..Settings::default() }),
            ("max_rating", Settings { max_rating: 0.0, ..Settings::default() }),
            ("rating_mean", Settings { rating_mean: 6.0, ..Settings::default() }),
            ("rating_deviation", Settings { rating_deviation: 0.0, ..Settings::default() }),
            ("rounds_per_epoch", Settings { rounds_per_epoch: 0, ..Settings::default() }),
            ("unit", Settings { unit: 0, ..Settings::default() }),
            ("unit", Settings { unit: 12, ..Settings::default() }),
            ("unit", Settings { unit: 128, ..Settings::default() }),
            ("noise_multiplier", Settings { noise: noise(0.0, 10), ..Settings::default() }),
            ("max_session_count", Settings { noise: noise(1.0, 0), ..Settings::default() }),
        ] {
            let message = settings.validate(1_000, 16).unwrap_err().to_string();
            assert!(message.starts_with(name), "{message}");
        }
    }
}
