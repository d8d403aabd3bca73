//! Converts between model rows and floating-point embeddings in safetensors or NumPy files.

mod export;
mod tensor;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use duet_model::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, MARK_LANE, MAX_COMPONENT, MAX_RATER_COUNT, MAX_UNIT,
    RankedTrack, Row, Rule, RuleConversion, SATURATION, Seed, Settings, Track, TrackStatus, dot, generate_initial_rows,
};
use npyz::WriterBuilder;
use rayon::prelude::*;
use safetensors::tensor::Dtype;

pub use self::export::{ExportOrigin, export_chunks, export_embeddings};
use self::tensor::Tensor;

const EMBEDDINGS: &str = "embeddings";
const BIASES: &str = "biases";
const RATER_COUNTS: &str = "rater_counts";
const ROWS: &str = "rows";
const STATUSES: &str = "statuses";
const ASSIGNED_ROWS: &str = "assigned_rows";
const ADDED_ROW_END: &str = "added_row_end";
const VERSION: &str = "model_version";
const RULE: &str = "rule";
const UNIT: &str = "unit";
const DEPLOYMENT_ID: &str = "deployment_id";
const _: () = assert!(cfg!(target_endian = "little"), "safetensors data is cast to native numbers");
/// The rows of a file that are converted at once.
const CHUNK_ROW_COUNT: usize = 1 << 14;
/// The mean of the rater counts that are estimated for a file without any.
const MEAN_RATER_COUNT: f64 = 200.0;

/// An open NumPy file of `<i4` with shape rows x 68.
pub struct RowFile(Tensor);

impl RowFile {
    /// Validates the file's header and size.
    pub fn open(path: &Path) -> Result<Self> {
        let check_header = |shape: &[usize], type_name: &str| {
            ensure!(matches!(shape, [_, LANE_COUNT]), "the shape is {shape:?}, but a model has {LANE_COUNT} columns");
            ensure!(type_name == "i4", "the array has the type {type_name}, expected int32");
            Ok(Dtype::I32)
        };
        Tensor::open_npy(path, check_header)
            .map(Self)
            .with_context(|| format!("cannot read model rows from {}", path.display()))
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.0.shape[0]
    }

    /// Reads the rows in order, a few at a time.
    pub fn read_chunks(&self) -> impl Iterator<Item = Result<Vec<Row>>> {
        (0..self.get_row_count()).step_by(CHUNK_ROW_COUNT).map(|start| {
            let rows = start..self.get_row_count().min(start + CHUNK_ROW_COUNT);
            Ok(self.0.read_values(&rows, LANE_COUNT, i32::from_le_bytes)?.as_chunks().0.to_vec())
        })
    }
}

/// Returns all rows of a [`RowFile`].
pub fn read_rows(path: &Path) -> Result<Vec<Row>> {
    let file = RowFile::open(path)?;
    let mut rows = Vec::with_capacity(file.get_row_count());
    for chunk in file.read_chunks() {
        rows.extend(chunk?);
    }
    Ok(rows)
}

/// Writes rows as a NumPy file of `<i4` with shape rows x 68.
pub fn write_rows(path: &Path, rows: &[Row]) -> Result<()> {
    let write = |file: &mut File| {
        let mut file = BufWriter::new(file);
        let options = npyz::WriteOptions::new().default_dtype().shape(&[rows.len() as u64, LANE_COUNT as u64]);
        let mut writer = options.writer(&mut file).begin_nd()?;
        writer.extend(rows.as_flattened().iter().copied())?;
        writer.finish()?;
        file.flush()
    };
    duet_io::replace_public_file(path, write).with_context(|| format!("cannot write {}", path.display()))
}

/// Returns all rows of [`Importer`], for a catalog of `catalog_rows`.
pub fn import_embeddings(path: &Path, settings: &Settings, seed: u64, catalog_rows: u32) -> Result<Vec<Row>> {
    Importer::open(path, settings, seed, catalog_rows)?.compute_rows(0..catalog_rows)
}

/// Converts an embedding file to rows. Components beyond the matrix's columns, and the rows beyond the file's, take the
/// initial values of a seed.
pub struct Importer<'a> {
    path: &'a Path,
    file: EmbeddingFile,
    settings: &'a Settings,
    seed: u64,
}

impl<'a> Importer<'a> {
    /// Opens a file with at most `catalog_rows` rows.
    pub fn open(path: &'a Path, settings: &'a Settings, seed: u64, catalog_rows: u32) -> Result<Self> {
        let mut file = EmbeddingFile::read(path, catalog_rows)?;
        if settings.rule == Rule::Ranking && file.rater_counts.is_none() {
            file.mean_square = Some(file.compute_mean_square().with_context(|| describe_failure(path))?);
        }
        Ok(Self { path, file, settings, seed })
    }

    /// Returns the number of tracks in the file.
    pub fn get_row_count(&self) -> usize {
        self.file.get_row_count()
    }

    /// See [`EmbeddingFile::get_assigned_row_count`].
    pub fn get_assigned_row_count(&self) -> Option<u32> {
        self.file.get_assigned_row_count()
    }

    /// Like [`Self::compute_rows`], for a deployment that takes over the file's catalog. Each row holds its status, for
    /// [`TrackStatus::from_imported_row`].
    pub fn compute_rows_with_statuses(&self, indices: Range<u32>) -> Result<Vec<Row>> {
        let mut rows = self.compute_rows(indices.clone())?;
        let [start, end] = [indices.start, indices.end].map(|index| self.get_row_count().min(index as usize));
        let statuses = self.file.read_statuses(start..end).with_context(|| describe_failure(self.path))?;
        // Only the ranking rule reads a prior from a seeded row. Under another, training would ignore its imported sums.
        let keeps_seeds = self.settings.rule == Rule::Ranking;
        for (row, status) in rows.iter_mut().zip(statuses) {
            if keeps_seeds { status } else { status.remove_seed() }.write_to_imported_row(row);
        }
        Ok(rows)
    }

    /// Returns the rows at `indices`.
    pub fn compute_rows(&self, indices: Range<u32>) -> Result<Vec<Row>> {
        let (settings, mut rows) = (self.settings, vec![[0; LANE_COUNT]; indices.len()]);
        generate_initial_rows(settings, self.seed, indices.start, &mut rows);
        self.file
            .write_rows_at(settings, None, indices.start, &mut rows)
            .with_context(|| describe_failure(self.path))?;
        if settings.rule != Rule::AppSupplied && settings.noise.is_none() {
            for row in &mut rows {
                // A count that noise has made negative decodes as 0. Without noise it would hide the row's next raters.
                row[COUNT_LANE] = row[COUNT_LANE].max(0);
            }
        }
        Ok(rows)
    }
}

fn describe_failure(path: &Path) -> String {
    format!("cannot import {}", path.display())
}

fn sum_squares(embedding: &[f32]) -> f64 {
    embedding.iter().map(|&value| f64::from(value) * f64::from(value)).sum()
}

/// An open `.npy` file with one matrix, or a `.safetensors` file with one matrix or with `embeddings` and optional
/// `biases`, `rater_counts`, `rows` and `statuses`. Its shapes are validated at once, and its values when they are read.
pub struct EmbeddingFile {
    embeddings: Tensor,
    biases: Option<Tensor>,
    rater_counts: Option<Tensor>,
    /// The rows from which the other tensors were exported.
    rows: Option<Tensor>,
    statuses: Option<Tensor>,
    /// The rule under which `rows` decode. Exports of 0.5.0 name none.
    rule: Option<Rule>,
    /// The unit of `rows`.
    unit: Option<u32>,
    /// The deployment that exported the file.
    deployment_id: Option<String>,
    /// See [`ExportOrigin::version`].
    version: Option<u64>,
    /// See [`ExportOrigin::assigned_row_count`].
    assigned_row_count: Option<u32>,
    /// See [`ExportOrigin::added_row_end`].
    added_row_end: Option<u32>,
    /// If it is set, rater counts are in proportion to the embeddings' squared norms, which factorization makes grow with
    /// popularity. Under the ranking rule, a count is both a track's popularity and the weight that keeps noise from erasing
    /// its direction.
    mean_square: Option<f64>,
}

/// The values of some consecutive rows of an [`EmbeddingFile`].
struct Chunk {
    first_row: usize,
    width: usize,
    embeddings: Vec<f32>,
    biases: Option<Vec<f32>>,
    rater_counts: Option<Vec<f32>>,
    rows: Option<Vec<i32>>,
    statuses: Vec<TrackStatus>,
}

impl EmbeddingFile {
    /// Opens a file with at most `catalog_rows` rows.
    pub fn read(path: &Path, catalog_rows: u32) -> Result<Self> {
        let read = || -> Result<_> {
            let file = if is_safetensors(path)? {
                open_safetensors(path)?
            } else {
                Self::new(Tensor::open_npy(path, |_, name| parse_float_type(name))?)
            };
            let [row_count @ (1..), 1..=DIMENSION] = file.embeddings.shape[..] else {
                bail!(
                    "the shape is {:?}, but must be one row for each track and 1 to {DIMENSION} columns",
                    file.embeddings.shape
                );
            };
            for (name, tensor) in
                [(BIASES, &file.biases), (RATER_COUNTS, &file.rater_counts), (STATUSES, &file.statuses)]
            {
                let length = tensor.as_ref().map_or(row_count, |tensor| tensor.shape.iter().product());
                ensure!(length == row_count, "{name} has {length} values, but {row_count} were expected");
            }
            ensure!(
                file.rows.as_ref().is_none_or(|rows| rows.shape[0] == row_count),
                "the tensor {ROWS:?} does not have the {row_count} rows of {EMBEDDINGS:?}; remove it"
            );
            ensure!(
                row_count <= catalog_rows as usize,
                "the file has {row_count} rows, but catalog_rows={catalog_rows}"
            );
            Ok(file)
        };
        read().with_context(|| describe_failure(path))
    }

    /// Returns the number of tracks in the file.
    pub fn get_row_count(&self) -> usize {
        self.embeddings.shape[0]
    }

    /// Returns the number of rows that had a track in the exported version, if the file says so.
    pub fn get_assigned_row_count(&self) -> Option<u32> {
        self.assigned_row_count.map(|row_count| row_count.min(self.get_row_count() as u32))
    }

    /// Returns whether the file has the tensor `rater_counts`.
    pub fn has_rater_counts(&self) -> bool {
        self.rater_counts.is_some()
    }

    /// Returns [`ExportOrigin::added_row_end`], if the file has it and is an export of the deployment `deployment_id`.
    pub fn get_added_row_end(&self, deployment_id: &str) -> Option<u32> {
        self.added_row_end.filter(|_| self.deployment_id.as_deref() == Some(deployment_id))
    }

    /// Returns the exported version, if the file names it and is an export of the deployment `deployment_id`.
    pub fn get_version(&self, deployment_id: &str) -> Option<u64> {
        self.version.filter(|_| self.deployment_id.as_deref() == Some(deployment_id))
    }

    /// Returns the number of components of each embedding in the file.
    pub fn get_column_count(&self) -> usize {
        self.embeddings.shape[1]
    }

    /// Returns whether the file has every field of a [`Track`].
    pub fn is_complete(&self) -> bool {
        self.embeddings.shape[1] == DIMENSION && self.biases.is_some() && self.rater_counts.is_some()
    }

    /// Encodes the file's tracks into the first of `rows`, or fails if a lane cannot hold a value. A track keeps the fields
    /// that the file lacks. `deployment_id` names the deployment that gets the rows.
    pub fn write_rows(&self, settings: &Settings, deployment_id: Option<&str>, rows: &mut [Row]) -> Result<()> {
        self.write_rows_at(settings, deployment_id, 0, rows)
    }

    /// Like [`Self::write_rows`], for the tracks from `first_row` on.
    pub fn write_rows_at(
        &self,
        settings: &Settings,
        deployment_id: Option<&str>,
        first_row: u32,
        rows: &mut [Row],
    ) -> Result<()> {
        let is_own_export = deployment_id.is_some() && deployment_id == self.deployment_id.as_deref();
        let is_foreign = self.rows.is_some() && !is_own_export;
        // Phones derive a row's rate from this lane, so it must count only this deployment's contributions.
        let clears_activity = settings.rule == Rule::BuiltIn && is_foreign;
        let conversion = self.create_conversion(settings);
        let write_chunk = |(chunk_index, rows): (usize, &mut [Row])| {
            let start = first_row as usize + chunk_index * CHUNK_ROW_COUNT;
            let chunk = self.read_chunk(start..start + rows.len())?;
            for (index, row) in rows.iter_mut().enumerate() {
                match conversion
                    .as_ref()
                    .and_then(|conversion| chunk.convert_row(conversion, settings, index, is_foreign))
                {
                    Some(converted) => *row = converted,
                    None => chunk.write_row(settings, index, is_foreign, row)?,
                }
                if is_foreign {
                    TrackStatus::Active.write_to_imported_row(row);
                }
                row[ACTIVITY_LANE] = if clears_activity { 0 } else { row[ACTIVITY_LANE] };
            }
            anyhow::Ok(())
        };
        let row_count = self.get_row_count().saturating_sub(first_row as usize).min(rows.len());
        let chunks = rows[..row_count].par_chunks_mut(CHUNK_ROW_COUNT).enumerate();
        chunks.find_map_first(|chunk| write_chunk(chunk).err()).map_or(Ok(()), Err)
    }

    /// Returns the seed of each track, or `None` if its embedding is zero. Without `rater_counts` its prior is estimated, for a
    /// deployment in which the track of a typical rating has `typical_count` raters.
    pub fn list_seeds(&self, rule: Rule, typical_count: u32) -> Result<Vec<Option<Seed>>> {
        let chunk = self.read_chunk(0..self.get_row_count())?;
        let create_seed = |(index, values): (usize, &[f32])| {
            let embedding = std::array::from_fn(|lane| values.get(lane).copied().unwrap_or_default());
            let get_value = |values: &Option<Vec<f32>>| values.as_ref().map(|values| values[index]);
            let (norm, bias) = (dot(&embedding, &embedding).sqrt(), get_value(&chunk.biases).unwrap_or_default());
            ensure!(
                rule == Rule::Ranking || norm <= MAX_COMPONENT,
                "row {index} has the norm {norm}, expected at most {MAX_COMPONENT}; scale the values first"
            );
            ensure!(
                bias.abs() <= MAX_COMPONENT,
                "{BIASES} has the value {bias} in row {index}, expected standard deviations of a rating, from \
                 -{MAX_COMPONENT} to {MAX_COMPONENT}"
            );
            let count =
                get_value(&chunk.rater_counts).unwrap_or(Seed::estimate_prior(&embedding, typical_count) as f32);
            ensure!(count >= 0.0, "{RATER_COUNTS} has the negative value {count} in row {index}");
            Ok(values.iter().any(|&value| value != 0.0).then_some(Seed { embedding, bias, prior: count as u32 }))
        };
        chunk.embeddings.chunks(chunk.width).enumerate().map(create_seed).collect()
    }

    fn new(embeddings: Tensor) -> Self {
        Self {
            embeddings,
            biases: None,
            rater_counts: None,
            rows: None,
            statuses: None,
            rule: None,
            unit: None,
            deployment_id: None,
            version: None,
            assigned_row_count: None,
            added_row_end: None,
            mean_square: None,
        }
    }

    /// Returns the conversion of the exact rows to `settings`, if they have another rule or may have one.
    fn create_conversion(&self, settings: &Settings) -> Option<RuleConversion> {
        let other_rule = if settings.rule == Rule::Ranking { Rule::BuiltIn } else { Rule::Ranking };
        let (rule, unit) = (self.rule.unwrap_or(other_rule), self.unit.unwrap_or(settings.unit));
        RuleConversion::new(&Settings { rule, unit, ..settings.clone() }, settings)
    }

    /// Returns the statuses of `rows`. In a file without any, every row is active.
    fn read_statuses(&self, rows: Range<usize>) -> Result<Vec<TrackStatus>> {
        let Some(tensor) = &self.statuses else { return Ok(vec![TrackStatus::Active; rows.len()]) };
        let decode = |(index, code): (usize, f32)| {
            let status = TrackStatus::decode(code as u8);
            ensure!(f32::from(status as u8) == code, "{STATUSES} has the value {code} in row {index}, expected 0 to 4");
            Ok(status)
        };
        rows.clone().zip(tensor.read_floats(STATUSES, rows, 1)?).map(decode).collect()
    }

    /// The sum is sequential, so that both operators round it alike.
    fn compute_mean_square(&self) -> Result<f64> {
        let (row_count, width, mut sum) = (self.get_row_count(), self.embeddings.shape[1], 0.0);
        for start in (0..row_count).step_by(CHUNK_ROW_COUNT) {
            let values =
                self.embeddings.read_floats(EMBEDDINGS, start..row_count.min(start + CHUNK_ROW_COUNT), width)?;
            sum = values.chunks(width).fold(sum, |sum, embedding| sum + sum_squares(embedding));
        }
        Ok((sum / row_count as f64).max(f64::MIN_POSITIVE))
    }

    fn read_chunk(&self, rows: Range<usize>) -> Result<Chunk> {
        let width = self.embeddings.shape[1];
        let embeddings = self.embeddings.read_floats(EMBEDDINGS, rows.clone(), width)?;
        let read_column =
            |name, tensor: &Option<Tensor>| tensor.as_ref().map(|tensor| tensor.read_floats(name, rows.clone(), 1));
        let estimate_counts = |mean: f64| {
            let estimate = |embedding| (MEAN_RATER_COUNT * sum_squares(embedding) / mean).round() as f32;
            embeddings.chunks(width).map(estimate).collect()
        };
        let biases = read_column(BIASES, &self.biases).transpose()?;
        let rater_counts =
            read_column(RATER_COUNTS, &self.rater_counts).transpose()?.or(self.mean_square.map(estimate_counts));
        let lanes = self.rows.as_ref().map(|tensor| tensor.read_values(&rows, LANE_COUNT, i32::from_le_bytes));
        let (first_row, statuses) = (rows.start, self.read_statuses(rows)?);
        Ok(Chunk { first_row, width, embeddings, biases, rater_counts, rows: lanes.transpose()?, statuses })
    }
}

impl Chunk {
    /// Returns the converted exact row, if the file's values are unedited: that row decodes to them under the source's rule, and
    /// not under `settings`.
    fn convert_row(
        &self,
        conversion: &RuleConversion,
        settings: &Settings,
        offset: usize,
        is_foreign: bool,
    ) -> Option<Row> {
        let mut row: Row = self.rows.as_ref()?.as_chunks().0[offset];
        let (bias, count) = (self.biases.as_ref()?[offset], self.rater_counts.as_ref()?[offset]);
        let has_values = |settings| {
            let values = decode_sums(settings, &row);
            values[..DIMENSION] == self.embeddings[offset * self.width..][..self.width] && values[BIAS_LANE] == bias
        };
        if count != row[COUNT_LANE] as f32 || !has_values(conversion.get_source()) || has_values(settings) {
            return None;
        }
        row[ACTIVITY_LANE] = if is_foreign { 0 } else { row[ACTIVITY_LANE] };
        Some(conversion.convert_row(&row, self.statuses[offset]))
    }

    /// A float has fewer bits than a lane, so a lane that already decodes to the file's value is kept. If the exact rows are
    /// those of another deployment, `is_foreign` is set.
    fn write_row(&self, settings: &Settings, offset: usize, is_foreign: bool, row: &mut Row) -> Result<()> {
        let (index, width) = (self.first_row + offset, self.width);
        let mut values = decode_sums(settings, row);
        if settings.rule == Rule::Ranking {
            // The file's scale is arbitrary, so no earlier component fits beside it.
            values[..DIMENSION].fill(0.0);
        }
        values[..width].copy_from_slice(&self.embeddings[offset * width..][..width]);
        values[BIAS_LANE] = self.biases.as_ref().map_or(values[BIAS_LANE], |biases| biases[offset]);
        let count = self.rater_counts.as_ref().map_or(row[COUNT_LANE] as f32, |counts| counts[offset]);

        *row = self.rows.as_ref().map_or(*row, |lanes| lanes.as_chunks().0[offset]);
        if count != row[COUNT_LANE] as f32 {
            ensure!(
                count >= 0.0 && count.fract() == 0.0,
                "{RATER_COUNTS} has the value {count} in row {index}, which is not a non-negative integer"
            );
            row[COUNT_LANE] = (count as u32).min(MAX_RATER_COUNT) as i32;
        }
        let [embedding @ .., _] = values;
        if settings.rule == Rule::Ranking && embedding != decode_sums(settings, row)[..DIMENSION] {
            row[ACTIVITY_LANE] = if is_foreign { 0 } else { row[ACTIVITY_LANE] };
            RankedTrack::write_direction(settings, &embedding, 0, row);
            if self.rater_counts.is_none() {
                RankedTrack::limit_reliability(&embedding, row);
            }
        }
        for (lane, divisor) in list_divisors(settings, row) {
            let value = values[lane];
            if value != row[lane] as f32 / divisor {
                let name = if lane == BIAS_LANE { BIASES } else { EMBEDDINGS };
                // A value that the row already has need only fit its lane.
                let is_from_file = lane < width || lane == BIAS_LANE && self.biases.is_some();
                let limit = (SATURATION as f32 / divisor).min(if is_from_file { MAX_COMPONENT } else { f32::MAX });
                ensure!(
                    value.abs() <= limit,
                    "{name} has the value {value} in row {index}, outside the range -{limit} to {limit} that this \
                     deployment can encode; scale the values first"
                );
                row[lane] = (value * divisor).round() as i32;
            }
        }
        Ok(())
    }
}

/// Returns each lane that decodes by a division, with its divisor. Under the ranking rule that is only the bias sum.
fn list_divisors(settings: &Settings, row: &Row) -> impl Iterator<Item = (usize, f32)> + use<> {
    let (embedding_weight, bias_weight) = Track::compute_weights(settings, row[COUNT_LANE].max(0) as u32);
    let unit = settings.get_effective_unit() as f32;
    let (embedding_lanes, bias_divisor) = match settings.rule {
        Rule::Ranking => (0..0, RankedTrack::compute_bias_divisor(settings, row[COUNT_LANE])),
        Rule::BuiltIn | Rule::AppSupplied => (0..DIMENSION, unit * bias_weight),
    };
    embedding_lanes.map(move |lane| (lane, unit * embedding_weight)).chain([(BIAS_LANE, bias_divisor)])
}

/// Returns the embedding and then the bias. Unlike a phone, it clamps nothing.
fn decode_sums(settings: &Settings, row: &Row) -> [f32; BIAS_LANE + 1] {
    let mut values = [0.0; BIAS_LANE + 1];
    if settings.rule == Rule::Ranking {
        let unmarked_row = std::array::from_fn(|lane| if lane == MARK_LANE { 0 } else { row[lane] });
        values[..DIMENSION].copy_from_slice(&RankedTrack::decode(settings, &unmarked_row).embedding);
    }
    list_divisors(settings, row).for_each(|(lane, divisor)| values[lane] = row[lane] as f32 / divisor);
    values
}

fn is_safetensors(path: &Path) -> Result<bool> {
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("safetensors") => Ok(true),
        Some("npy") => Ok(false),
        _ => bail!("the file name must end in .safetensors or .npy"),
    }
}

fn open_safetensors(path: &Path) -> Result<EmbeddingFile> {
    let (mut tensors, header) = Tensor::open_safetensors(path)?;
    let names = Vec::from_iter(tensors.keys().cloned());
    let embeddings_name = match &names[..] {
        [only] if only != BIASES && only != RATER_COUNTS => only,
        _ => EMBEDDINGS,
    };
    let embeddings = (tensors.remove(embeddings_name))
        .with_context(|| format!("no tensor is named {EMBEDDINGS:?}; the file has {names:?}"))?;
    let [biases, rater_counts, rows, statuses] =
        [BIASES, RATER_COUNTS, ROWS, STATUSES].map(|name| tensors.remove(name));
    if let Some(name) = tensors.keys().next() {
        bail!("the tensor {name:?} is unknown; name it {BIASES:?} or {RATER_COUNTS:?}, or remove it");
    }
    ensure!(
        rows.as_ref().is_none_or(|rows| rows.dtype == Dtype::I32 && matches!(rows.shape[..], [_, LANE_COUNT])),
        "the tensor {ROWS:?} must be int32 with {LANE_COUNT} columns, as an export writes it; remove it"
    );
    let get_metadata = |key: &str| header.metadata().as_ref()?.get(key).cloned();
    let parse_number = |key: &str| {
        let number = get_metadata(key).map(|text| text.parse()).transpose();
        number.with_context(|| format!("the metadata {key:?} is no number of rows"))
    };
    Ok(EmbeddingFile {
        biases,
        rater_counts,
        rows,
        statuses,
        // Other programs can use these three keys. Without them the floats still give the rows.
        rule: get_metadata(RULE).and_then(|name| serde_json::from_value(name.into()).ok()),
        unit: get_metadata(UNIT).and_then(|text| text.parse().ok()).filter(|unit| (1..=MAX_UNIT).contains(unit)),
        version: get_metadata(VERSION).and_then(|text| text.parse().ok()),
        deployment_id: get_metadata(DEPLOYMENT_ID),
        assigned_row_count: parse_number(ASSIGNED_ROWS)?,
        added_row_end: parse_number(ADDED_ROW_END)?,
        ..EmbeddingFile::new(embeddings)
    })
}

/// Returns the type of a NumPy array of embeddings.
fn parse_float_type(type_name: &str) -> Result<Dtype> {
    match type_name {
        "f2" => Ok(Dtype::F16),
        "f4" => Ok(Dtype::F32),
        "f8" => Ok(Dtype::F64),
        other => bail!("the array has the type {other}, expected float16, float32 or float64"),
    }
}
