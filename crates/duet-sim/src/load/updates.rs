//! The update that a session uploads.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use duet_client::{Phone, PreparedUpload, TrainingInput};
use duet_dpf::RowTotal;
use duet_model::{DIMENSION, LANE_COUNT, LibraryPhase, Row};
use duet_protocol::UploadId;
use rand::rngs::{ChaCha12Rng, Xoshiro256PlusPlus};
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::StandardNormal;

use super::Load;
use super::plan::SessionPlan;
use crate::history::UploadKind;
use crate::scenario::{UpdateSource, Updates};

/// A Gaussian update has normal values in the embedding and the bias, and then two counts.
const NORMAL_LANE_COUNT: usize = DIMENSION + 1;
const COUNT_LANE_COUNT: usize = 2;
/// The range check's secret sample nearly always misses this many rows.
const FORGED_ROW_COUNT: usize = 3;
/// The deviation of the bias lane in a contribution of the ranking rule that has no signal, at the default unit.
const RANKING_BIAS_DEVIATION: f64 = 3.0;

impl Load {
    /// Fills the outbox, and returns the upload's ID and its plaintext.
    pub(super) async fn prepare_upload(
        &self,
        phone: &mut Phone,
        plan: SessionPlan,
        mut input: TrainingInput,
        mut rng: ChaCha12Rng,
    ) -> Result<(UploadId, Vec<(u32, Row)>)> {
        let (version, updates) = (input.version, &self.scenario.updates);
        let parameters = self.target.deployment.get_parameters().apply_changes(input.changed_parameters);
        let geometry = parameters.get_geometry();
        let create_catalog = || self.target.deployment.with_geometry(geometry).map(|grown| grown.get_catalog().clone());
        let rated_rows: Vec<u32> = input.ratings.iter().map(|rating| rating.row).collect();
        if plan.upload == Some(UploadKind::Malformed) {
            let rows: Vec<(u32, Row)> = rated_rows.into_iter().zip(input.rows.iter().copied()).collect();
            let catalog = &create_catalog()?;
            let (mut shares, _) = duet_dpf::generate_update(catalog, &rows, &mut rand::rng())?;
            duet_dpf::corrupt_update(catalog, &mut shares, rng.random::<u8>().into(), &mut rng);
            return Ok((phone.prepare_fetched_shares(&input, shares).await?, rows));
        }
        if plan.upload == Some(UploadKind::Forged) {
            let row_indices = self.ratings[0].draw_unpopular_rows(FORGED_ROW_COUNT, &mut rng);
            let rows = row_indices.into_iter().map(|index| (index, draw_forged_row(&mut rng))).collect();
            return get_complete_rows(phone.prepare_rows(version, rows).await?);
        }
        if updates.source == UpdateSource::Rule && !plan.has_hostile_values {
            // A record holds only the rated rows of a fetch. Cover changes no size and no server work, but a quality report needs it.
            if parameters.options.quality_row.is_none() {
                input.cover_rows.clear();
            }
            // The workload does not follow the ledger's advice, which would make a round wait for sessions outside the plan.
            let is_first_epoch = version.0 < parameters.learning.rounds_per_epoch.into()
                && parameters == *self.target.deployment.get_first_parameters();
            input.library_phase = if is_first_epoch { LibraryPhase::Open } else { LibraryPhase::Closed };
            // The training rule withholds some rated rows, and the upload adds zero to those.
            let mut rows: BTreeMap<u32, Row> = rated_rows.into_iter().map(|row| (row, [0; LANE_COUNT])).collect();
            let (upload_id, trained_rows) = get_complete_rows(phone.prepare_upload(input, rng).await?)?;
            rows.extend(trained_rows);
            return Ok((upload_id, rows.into_iter().collect()));
        }
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(plan.seed);
        let rows = if plan.has_hostile_values {
            let uniform = Updates { source: UpdateSource::Uniform, ..Updates::default() };
            draw_rows(&uniform, self.ratings[0].list_popular_rows(rated_rows.len()), &mut rng)
        } else {
            draw_rows(updates, rated_rows, &mut rng)
        };
        if updates.compact && !plan.has_hostile_values && !plan.has_false_checksum {
            let (mut rows, sent_count) = (rows, duet_dpf::MAX_COMPACT_ROWS.min(input.ratings.len()));
            let (shares, dropped_rows) =
                duet_dpf::generate_compact_update(&create_catalog()?, &rows[..sent_count], &mut rand::rng())?;
            rows[sent_count..].iter_mut().for_each(|(_, lanes)| *lanes = [0; LANE_COUNT]);
            let upload_id = phone.prepare_fetched_shares(&input, shares).await?;
            return get_complete_rows(PreparedUpload { upload_id, rows, dropped_rows });
        }
        if !plan.has_false_checksum {
            return get_complete_rows(match plan.has_hostile_values {
                true => phone.prepare_rows(version, rows).await?,
                false => phone.prepare_fetched_rows(&input, rows).await?,
            });
        }
        let totals: Vec<_> = rows.iter().map(|&(index, lanes)| (index, falsify_checksum(lanes, &mut rng))).collect();
        let (shares, dropped_rows) =
            duet_dpf::generate_update_from_totals(&create_catalog()?, &totals, &mut rand::rng())?;
        let upload_id = phone.prepare_fetched_shares(&input, shares).await?;
        get_complete_rows(PreparedUpload { upload_id, rows, dropped_rows })
    }
}

fn get_complete_rows(upload: PreparedUpload) -> Result<(UploadId, Vec<(u32, Row)>)> {
    let PreparedUpload { upload_id, rows, dropped_rows } = upload;
    ensure!(dropped_rows.is_empty(), "the key of upload {upload_id} omits {} rows", dropped_rows.len());
    Ok((upload_id, rows))
}

/// The error is odd, so that the row fails at every width.
fn falsify_checksum(lanes: Row, rng: &mut impl Rng) -> RowTotal {
    RowTotal { lanes, checksum: RowTotal::new(lanes).checksum ^ (rng.random::<u64>() | 1) }
}

/// Draws values for each of `row_indices`, from any source but the SDK's rule.
pub(super) fn draw_rows(updates: &Updates, row_indices: Vec<u32>, rng: &mut impl Rng) -> Vec<(u32, Row)> {
    let mut draw_row = || match updates.source {
        UpdateSource::Gaussian => draw_gaussian_row(updates, rng),
        UpdateSource::Ranking => draw_ranking_row(rng),
        UpdateSource::Uniform | UpdateSource::Rule => rng.random(),
    };
    row_indices.into_iter().map(|index| (index, draw_row())).collect()
}

/// Returns one contribution by its counts, which the range check tests in every row, with any embedding and bias.
fn draw_forged_row(rng: &mut impl Rng) -> Row {
    let mut row: Row = rng.random();
    row[NORMAL_LANE_COUNT..].copy_from_slice(&[1, 1, 0]);
    row
}

fn draw_ranking_row(rng: &mut impl Rng) -> Row {
    let signs: u64 = rng.random();
    let mut row: Row = std::array::from_fn(|lane| if signs >> (lane % DIMENSION) & 1 == 0 { -1 } else { 1 });
    let bias = RANKING_BIAS_DEVIATION * rng.sample::<f64, _>(StandardNormal).clamp(-8.0, 8.0);
    row[DIMENSION..].copy_from_slice(&[bias.round() as i32, 1, 1, 0]);
    row
}

fn draw_gaussian_row(updates: &Updates, rng: &mut impl Rng) -> Row {
    let mut row = [0; LANE_COUNT];
    let draw_lane = || {
        let value = updates.lane_mean + updates.lane_deviation * rng.sample::<f64, _>(StandardNormal);
        // This rounds without `f64::round`, which is a library call on x86-64 and would cost more than the sample.
        (value + 0.5f64.copysign(value)) as i32
    };
    row[..NORMAL_LANE_COUNT].fill_with(draw_lane);
    row[NORMAL_LANE_COUNT..][..COUNT_LANE_COUNT].fill(1);
    row
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::{Stream, create_rng};

    #[test]
    fn gaussian_rows_have_the_mean_the_deviation_and_two_counts() {
        let updates = Updates { source: UpdateSource::Gaussian, lane_mean: -3.0, lane_deviation: 7.0, compact: false };
        let mut rng = create_rng(1, Stream::Sessions, 0);
        let rows: Vec<Row> = (0..20_000).map(|_| draw_gaussian_row(&updates, &mut rng)).collect();
        assert!(rows.iter().all(|row| row[65..] == [1, 1, 0]));
        for lane in [0, 64] {
            let get_moment =
                |power| rows.iter().map(|row| f64::from(row[lane] + 3).powi(power)).sum::<f64>() / 20_000.0;
            assert!(get_moment(1).abs() < 0.2 && (get_moment(2).sqrt() - 7.0).abs() < 0.2, "lane {lane}");
        }
    }

    #[test]
    fn ranking_rows_are_unbiased_contributions_within_the_limits() {
        let mut parameters = duet_protocol::Parameters::new(1, 1, 1);
        parameters.learning.rule = duet_model::Rule::Ranking;
        let limits = parameters.get_range_limits().unwrap();
        let mut rng = create_rng(1, Stream::Sessions, 0);
        let rows = Vec::from_iter((0..10_000).map(|_| draw_ranking_row(&mut rng)));
        assert!(rows.iter().all(|row| limits.contains_row(row) && !row[..DIMENSION].contains(&0)));
        assert!((0..DIMENSION).all(|lane| rows.iter().map(|row| row[lane]).sum::<i32>().abs() < 500));
    }

    #[test]
    fn a_key_that_omits_a_row_is_an_error() {
        let upload = PreparedUpload { upload_id: UploadId([0; 16]), rows: Vec::new(), dropped_rows: vec![7] };
        assert!(get_complete_rows(upload).unwrap_err().to_string().contains("omits 1 rows"));
    }
}
