//! The fixed-point layout of a row, its overflow bound, and version 0 of the model.

use crate::linear::Vector;
use crate::{MAX_UNIT, Rule, Settings};

/// Number of components in an embedding.
pub const DIMENSION: usize = 64;
/// Number of lanes in a row: the embedding sums, the bias sum, the rater count, the activity and a spare.
pub const LANE_COUNT: usize = 68;
/// One track's sums, or an update to them. Lanes add modulo 2^32.
pub type Row = [i32; LANE_COUNT];
/// The largest magnitude of a decoded embedding component or bias. Trained components stay below 1.
pub const MAX_COMPONENT: f32 = 4.0;

/// The sum from which the bias is decoded.
pub const BIAS_LANE: usize = DIMENSION;
/// Counts distinct raters, until 2^20.
pub const COUNT_LANE: usize = DIMENSION + 1;
/// Counts contributions modulo 2^32. Phones only take differences of it.
pub const ACTIVITY_LANE: usize = DIMENSION + 2;
/// The spare lane is not served. A fetched row holds its [`Mark`](crate::Mark) and its
/// [`TrackStatus`](crate::TrackStatus) there, or zero.
pub const MARK_LANE: usize = DIMENSION + 3;

/// The weight of an embedding that nobody has rated, in raters.
pub(crate) const EMBEDDING_PRIOR: f32 = 128.0;
/// The weight of a bias that nobody has rated, in raters.
pub(crate) const BIAS_PRIOR: f32 = 5.0;

/// Phones stop counting themselves in a row at this count, so that its sums stop growing.
pub const MAX_RATER_COUNT: u32 = 1 << 20;
/// The most that one upload changes a lane, at any unit.
const MAX_INCREMENT: i32 = get_max_increment(MAX_UNIT);
/// A phone that fetches a sum of this magnitude does not increase the magnitude.
pub const SATURATION: i32 = 1 << 29;
/// After the last version in which a sum is unsaturated, only uploads trained on that version or an older
/// one can increase its magnitude. This many of them fit in the rest of the lane's range.
pub(crate) const MAX_UPLOADS_IN_FLIGHT: u64 = ((i32::MAX - SATURATION) / MAX_INCREMENT) as u64;
const _: () = assert!(MAX_RATER_COUNT as u64 + MAX_UPLOADS_IN_FLIGHT <= i32::MAX as u64);

/// The floating-point parameters that a row encodes, in standard deviations of a rating.
#[derive(Clone, Debug, PartialEq)]
pub struct Track {
    /// The track's latent factors.
    pub embedding: Vector,
    /// How much higher than others the track is rated.
    pub bias: f32,
    /// Number of distinct raters. It stops growing at about 2^20.
    pub rater_count: u32,
}

/// Fills `rows` with version 0 of the rows from index `first_row`.
///
/// The result depends only on the unit and the rule of `settings`, `seed` and the row indices, on every platform.
pub fn generate_initial_rows(settings: &Settings, seed: u64, first_row: u32, rows: &mut [Row]) {
    const ROW_SIZE_BYTES: usize = 2 * DIMENSION;
    const BATCH_ROW_COUNT: usize = 64;
    let unit = settings.get_effective_unit() as i32;
    let mut stream = blake3::Hasher::new_derive_key("duet 1 initial rows").update(&seed.to_le_bytes()).finalize_xof();
    stream.set_position(u64::from(first_row) * ROW_SIZE_BYTES as u64);
    let mut buffer = [0; ROW_SIZE_BYTES * BATCH_ROW_COUNT];
    for batch in rows.chunks_mut(BATCH_ROW_COUNT) {
        stream.fill(&mut buffer);
        for (row, bytes) in batch.iter_mut().zip(buffer.chunks_exact(ROW_SIZE_BYTES)) {
            *row = [0; LANE_COUNT];
            for (lane, pair) in row.iter_mut().zip(bytes.chunks_exact(2)) {
                *lane = match settings.rule {
                    // Like one contribution without a signal.
                    Rule::Ranking => 2 * i32::from(pair[0] & 1) - 1,
                    // The difference of two uniform bytes has a standard deviation of 104.5, so a decoded
                    // component has one of 0.019.
                    Rule::BuiltIn | Rule::AppSupplied => {
                        (i32::from(pair[0]) - i32::from(pair[1])) * 3 * unit / (2 * MAX_UNIT as i32)
                    }
                };
            }
        }
    }
}

/// Returns the row that decodes at [`MAX_UNIT`] as `row` does under `settings`.
pub fn convert_to_max_unit(settings: &Settings, row: &Row) -> Row {
    let factor = (MAX_UNIT / settings.get_effective_unit()) as i32;
    // The embedding lanes of the ranking rule have no unit.
    let lanes = if settings.rule == Rule::Ranking { BIAS_LANE } else { 0 }..=BIAS_LANE;
    std::array::from_fn(|lane| if lanes.contains(&lane) { row[lane].saturating_mul(factor) } else { row[lane] })
}

impl Track {
    /// Divides the sums of `row` by their weights. The result is finite for any lanes.
    pub fn decode(settings: &Settings, row: &Row) -> Self {
        let rater_count = row[COUNT_LANE].max(0) as u32;
        let (embedding_weight, bias_weight) = Self::compute_weights(settings, rater_count);
        let unit = settings.get_effective_unit() as f32;
        let divide = |sum: i32, weight: f32| (sum as f32 / (unit * weight)).clamp(-MAX_COMPONENT, MAX_COMPONENT);
        Self {
            embedding: std::array::from_fn(|lane| divide(row[lane], embedding_weight)),
            bias: divide(row[BIAS_LANE], bias_weight),
            rater_count,
        }
    }

    /// Returns the row that decodes to this track, up to rounding and the limits of each field.
    pub fn encode(&self, settings: &Settings) -> Row {
        let rater_count = self.rater_count.min(MAX_RATER_COUNT);
        let (embedding_weight, bias_weight) = Self::compute_weights(settings, rater_count);
        let unit = settings.get_effective_unit() as f32;
        let multiply =
            |value: f32, weight: f32| ((value * unit * weight).round() as i32).clamp(-SATURATION, SATURATION);
        let mut row = [0; LANE_COUNT];
        row[..DIMENSION].copy_from_slice(&self.embedding.map(|value| multiply(value, embedding_weight)));
        row[BIAS_LANE] = multiply(self.bias, bias_weight);
        row[COUNT_LANE] = rater_count as i32;
        row
    }

    /// Returns the divisors of the embedding sums and of the bias sum in a row with `rater_count` raters.
    pub fn compute_weights(settings: &Settings, rater_count: u32) -> (f32, f32) {
        let (embedding_extra, bias_extra) =
            settings.noise.as_ref().map_or((0.0, 0.0), |noise| noise.compute_priors(settings.rounds_per_epoch));
        (rater_count as f32 + EMBEDDING_PRIOR + embedding_extra, rater_count as f32 + BIAS_PRIOR + bias_extra)
    }
}

/// Returns an upper bound on the raters who have contributed to `row` in this deployment. The count lane alone can
/// include imported raters, who hide no contribution. An import sets the activity lane to zero.
pub(crate) fn count_local_raters(row: &Row) -> u32 {
    row[COUNT_LANE].max(0).cast_unsigned().min(row[ACTIVITY_LANE].cast_unsigned())
}

/// Limits an increment to a lane whose fetched value is `sum`, as [`MAX_UPLOADS_IN_FLIGHT`] assumes.
pub(crate) fn limit_increment(unit: u32, increment: i32, sum: i32) -> i32 {
    let min = if sum <= -SATURATION { 0 } else { -get_max_increment(unit) };
    let max = if sum >= SATURATION { 0 } else { get_max_increment(unit) };
    increment.clamp(min, max)
}

pub(crate) const fn get_max_increment(unit: u32) -> i32 {
    MAX_COMPONENT as i32 * unit as i32 - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn initial_rows_match_a_known_answer_for_any_split() {
        let mut whole = vec![[1; LANE_COUNT]; 3_000];
        generate_initial_rows(&Settings::create_with_max_unit(), 7, 0, &mut whole);
        let bytes: Vec<u8> = whole.as_flattened().iter().flat_map(|lane| lane.to_le_bytes()).collect();
        assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "1937b7312e6492f6");
        for first_row in [1, 63, 1_024, 2_999] {
            let mut tail = vec![[1; LANE_COUNT]; whole.len() - first_row];
            generate_initial_rows(&Settings::create_with_max_unit(), 7, first_row as u32, &mut tail);
            assert_eq!(tail, whole[first_row..]);
        }
    }

    #[test]
    fn initial_rows_decode_alike_at_every_unit() {
        let decode_row = |unit| {
            let (settings, mut rows) = (Settings { unit, ..Settings::default() }, [[0; LANE_COUNT]]);
            generate_initial_rows(&settings, 7, 0, &mut rows);
            Track::decode(&settings, &rows[0]).embedding
        };
        for unit in [1, 8, 32] {
            let step = 1.0 / (unit as f32 * EMBEDDING_PRIOR);
            assert!(decode_row(unit).iter().zip(decode_row(MAX_UNIT)).all(|(left, right)| (left - right).abs() < step));
        }
    }

    #[test]
    fn encoding_round_trips() {
        let settings = Settings::default();
        for rater_count in [0, 1, 1_000, MAX_RATER_COUNT] {
            let track =
                Track { embedding: std::array::from_fn(|lane| lane as f32 / 8.0 - 4.0), bias: -1.25, rater_count };
            assert_eq!(Track::decode(&settings, &track.encode(&settings)), track);
            let converted = convert_to_max_unit(&settings, &track.encode(&settings));
            assert_eq!(Track::decode(&Settings::create_with_max_unit(), &converted), track);
        }
    }

    /// Every upload pushes as hard as it may, and is as stale as it may be.
    #[test]
    fn worst_case_increments_stay_within_a_lane() {
        const STALENESS: usize = 16;
        let round_size = MAX_UPLOADS_IN_FLIGHT as i32 / (STALENESS as i32 + 1);
        for sign in [1, -1] {
            let mut sums = vec![sign * (SATURATION - 1); STALENESS + 1];
            for round in STALENESS..100 {
                let total = round_size * limit_increment(MAX_UNIT, sign * i32::MAX, sums[round - STALENESS]);
                sums.push(sums[round].checked_add(total).expect("the lane overflowed"));
            }
            assert!(sums[100].abs() > i32::MAX - round_size * MAX_INCREMENT, "the bound is not tight");
        }
    }
}
