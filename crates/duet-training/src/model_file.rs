//! Converts between model rows and floating-point embeddings in safetensors or NumPy files.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use duet_model::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, MARK_LANE, MAX_COMPONENT, MAX_RATER_COUNT,
    RankedTrack, Row, Rule, SATURATION, Seed, Settings, Track, dot, generate_initial_rows,
};
use npyz::{NpyFile, WriterBuilder};
use rayon::prelude::*;
use safetensors::tensor::{Dtype, SafeTensors, TensorView};

const EMBEDDINGS: &str = "embeddings";
const BIASES: &str = "biases";
const RATER_COUNTS: &str = "rater_counts";
const ROWS: &str = "rows";
const DEPLOYMENT_ID: &str = "deployment_id";
const _: () = assert!(cfg!(target_endian = "little"), "safetensors data is cast to native numbers");

/// An array of numbers in row-major order.
struct Tensor {
    shape: Vec<usize>,
    values: Vec<f32>,
}

/// Reads rows from a NumPy file of `<i4` with shape rows x 68.
pub fn read_rows(path: &Path) -> Result<Vec<Row>> {
    let read = || -> Result<_> {
        let file = open_npy(path)?;
        let shape = file.shape();
        ensure!(
            matches!(shape, [_, width] if *width == LANE_COUNT as u64),
            "the shape is {shape:?}, but a model has {LANE_COUNT} columns"
        );
        Ok(read_npy_values::<i32>(file)?.as_chunks().0.to_vec())
    };
    read().with_context(|| format!("cannot read model rows from {}", path.display()))
}

/// Writes rows as a NumPy file of `<i4` with shape rows x 68.
pub fn write_rows(path: &Path, rows: &[Row]) -> Result<()> {
    write_npy(path, rows).with_context(|| format!("cannot write {}", path.display()))
}

/// Converts an embedding file to rows. A `.npy` file holds one matrix. A `.safetensors` file holds one matrix,
/// or `embeddings` with optional `biases`, `rater_counts` and `rows`.
///
/// Components beyond the matrix's columns, and the rows reserved up to `catalog_rows`, take the initial values of `seed`.
pub fn import_embeddings(path: &Path, settings: &Settings, seed: u64, catalog_rows: u32) -> Result<Vec<Row>> {
    let mut file = EmbeddingFile::read(path, catalog_rows)?;
    if settings.rule == Rule::Ranking && file.rater_counts.is_none() {
        file.rater_counts = Some(estimate_rater_counts(&file.embeddings));
    }
    let mut rows = vec![[0; LANE_COUNT]; catalog_rows as usize];
    generate_initial_rows(settings, seed, 0, &mut rows);
    file.write_rows(settings, None, &mut rows).with_context(|| format!("cannot import {}", path.display()))?;
    if settings.rule != Rule::AppSupplied && settings.noise.is_none() {
        for row in &mut rows {
            // A count that noise has made negative decodes as 0. Without noise it would hide the row's next raters.
            row[COUNT_LANE] = row[COUNT_LANE].max(0);
        }
    }
    Ok(rows)
}

/// Returns counts in proportion to the squared norms of `embeddings`, which factorization makes grow with popularity.
/// Under the ranking rule, a count is both a track's popularity and the weight that keeps noise from erasing its direction.
fn estimate_rater_counts(embeddings: &Tensor) -> Tensor {
    const MEAN_RATER_COUNT: f64 = 200.0;
    let sum_squares = |row: &[f32]| row.iter().map(|&value| f64::from(value) * f64::from(value)).sum::<f64>();
    let squares = Vec::from_iter(embeddings.values.chunks(embeddings.shape[1]).map(sum_squares));
    let mean = (squares.iter().sum::<f64>() / squares.len() as f64).max(f64::MIN_POSITIVE);
    let values = squares.iter().map(|square| (MEAN_RATER_COUNT * square / mean).round() as f32).collect();
    Tensor { shape: vec![squares.len()], values }
}

/// The validated contents of a file that [`import_embeddings`] accepts.
pub struct EmbeddingFile {
    embeddings: Tensor,
    biases: Option<Tensor>,
    rater_counts: Option<Tensor>,
    /// The rows from which the other tensors were exported.
    rows: Option<Vec<Row>>,
    /// The deployment that exported the file.
    deployment_id: Option<String>,
}

impl EmbeddingFile {
    /// Reads a file with at most `catalog_rows` rows.
    pub fn read(path: &Path, catalog_rows: u32) -> Result<Self> {
        let read = || -> Result<_> {
            let file = match is_safetensors(path)? {
                true => read_safetensors(path)?,
                false => Self {
                    embeddings: read_npy_tensor(path)?,
                    biases: None,
                    rater_counts: None,
                    rows: None,
                    deployment_id: None,
                },
            };
            let embeddings = &file.embeddings;
            let [row_count @ (1..), width @ 1..=DIMENSION] = embeddings.shape[..] else {
                bail!(
                    "the shape is {:?}, but must be one row for each track and 1 to {DIMENSION} columns",
                    embeddings.shape
                );
            };
            check_tensor(EMBEDDINGS, embeddings, row_count * width)?;
            file.biases.iter().try_for_each(|tensor| check_tensor(BIASES, tensor, row_count))?;
            file.rater_counts.iter().try_for_each(|tensor| check_tensor(RATER_COUNTS, tensor, row_count))?;
            ensure!(
                file.rows.as_ref().is_none_or(|rows| rows.len() == row_count),
                "the tensor {ROWS:?} does not have the {row_count} rows of {EMBEDDINGS:?}; remove it"
            );
            ensure!(
                row_count <= catalog_rows as usize,
                "the file has {row_count} rows, but catalog_rows={catalog_rows}"
            );
            Ok(file)
        };
        read().with_context(|| format!("cannot import {}", path.display()))
    }

    /// Returns the number of tracks in the file.
    pub fn get_row_count(&self) -> usize {
        self.embeddings.shape[0]
    }

    /// Returns whether the file has every field of a [`Track`].
    pub fn is_complete(&self) -> bool {
        self.embeddings.shape[1] == DIMENSION && self.biases.is_some() && self.rater_counts.is_some()
    }

    /// Returns the seed of each track, or `None` if its embedding is zero. Without `rater_counts` it has `default_prior`.
    pub fn list_seeds(&self, rule: Rule, default_prior: u32) -> Result<Vec<Option<Seed>>> {
        let create_seed = |(index, values): (usize, &[f32])| {
            let embedding = std::array::from_fn(|lane| values.get(lane).copied().unwrap_or_default());
            let get_value = |tensor: &Option<Tensor>| tensor.as_ref().map(|tensor| tensor.values[index]);
            let (norm, bias) = (dot(&embedding, &embedding).sqrt(), get_value(&self.biases).unwrap_or_default());
            ensure!(
                rule == Rule::Ranking || norm <= MAX_COMPONENT,
                "row {index} has the norm {norm}, expected at most {MAX_COMPONENT}; scale the values first"
            );
            ensure!(
                bias.abs() <= MAX_COMPONENT,
                "{BIASES} has the value {bias} in row {index}, expected standard deviations of a rating, from \
                 -{MAX_COMPONENT} to {MAX_COMPONENT}"
            );
            let count = get_value(&self.rater_counts).unwrap_or(default_prior as f32);
            ensure!(count >= 0.0, "{RATER_COUNTS} has the negative value {count} in row {index}");
            Ok(values.iter().any(|&value| value != 0.0).then_some(Seed { embedding, bias, prior: count as u32 }))
        };
        self.embeddings.values.chunks(self.embeddings.shape[1]).enumerate().map(create_seed).collect()
    }

    /// Encodes the file's tracks into the first of `rows`, or fails if a lane cannot hold a value. A track keeps the fields
    /// that the file lacks. `deployment_id` names the deployment that gets the rows.
    pub fn write_rows(&self, settings: &Settings, deployment_id: Option<&str>, rows: &mut [Row]) -> Result<()> {
        let tracks = rows.par_iter_mut().take(self.get_row_count()).enumerate();
        tracks.find_map_first(|(index, row)| self.write_row(settings, index, row).err()).map_or(Ok(()), Err)?;
        let is_own_export = deployment_id.is_some() && deployment_id == self.deployment_id.as_deref();
        if settings.rule == Rule::BuiltIn && self.rows.is_some() && !is_own_export {
            // Phones derive a row's rate from this lane, so it must count only this deployment's contributions.
            rows.iter_mut().take(self.get_row_count()).for_each(|row| row[ACTIVITY_LANE] = 0);
        }
        Ok(())
    }

    /// A float has fewer bits than a lane, so a lane that already decodes to the file's value is kept.
    fn write_row(&self, settings: &Settings, index: usize, row: &mut Row) -> Result<()> {
        let width = self.embeddings.shape[1];
        let mut values = decode_sums(settings, row);
        if settings.rule == Rule::Ranking {
            // The file's scale is arbitrary, so no earlier component fits beside it.
            values[..DIMENSION].fill(0.0);
        }
        values[..width].copy_from_slice(&self.embeddings.values[index * width..][..width]);
        values[BIAS_LANE] = self.biases.as_ref().map_or(values[BIAS_LANE], |tensor| tensor.values[index]);
        let count = self.rater_counts.as_ref().map_or(row[COUNT_LANE] as f32, |tensor| tensor.values[index]);

        *row = self.rows.as_ref().map_or(*row, |rows| rows[index]);
        if count != row[COUNT_LANE] as f32 {
            ensure!(
                count >= 0.0 && count.fract() == 0.0,
                "{RATER_COUNTS} has the value {count} in row {index}, which is not a non-negative integer"
            );
            row[COUNT_LANE] = (count as u32).min(MAX_RATER_COUNT) as i32;
        }
        let [embedding @ .., _] = values;
        if settings.rule == Rule::Ranking && embedding != decode_sums(settings, row)[..DIMENSION] {
            let sums = RankedTrack::encode_direction(settings, &embedding, row[COUNT_LANE].max(0).cast_unsigned());
            row[..DIMENSION].copy_from_slice(&sums);
            // This lane measures the noise in the sums, and an imported direction has none.
            row[ACTIVITY_LANE] = 0;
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

/// Writes the decoded rows. A `.npy` file gets the embeddings; a `.safetensors` file also gets `biases`, `rater_counts`
/// and the exact `rows`, and its metadata names their `deployment_id`.
pub fn export_embeddings(path: &Path, settings: &Settings, deployment_id: Option<&str>, rows: &[Row]) -> Result<()> {
    let export = || -> Result<_> {
        let (embeddings, biases): (Vec<[f32; DIMENSION]>, Vec<_>) = (rows.par_iter())
            .map(|row| decode_sums(settings, row))
            .map(|[embedding @ .., bias]| (embedding, bias))
            .unzip();
        if !is_safetensors(path)? {
            return write_npy(path, &embeddings);
        }
        let rater_counts = Vec::from_iter(rows.iter().map(|row| row[COUNT_LANE]));
        let tensors = [
            (EMBEDDINGS, TensorView::new(Dtype::F32, vec![rows.len(), DIMENSION], bytemuck::cast_slice(&embeddings))?),
            (BIASES, TensorView::new(Dtype::F32, vec![rows.len()], bytemuck::cast_slice(&biases))?),
            (RATER_COUNTS, TensorView::new(Dtype::I32, vec![rows.len()], bytemuck::cast_slice(&rater_counts))?),
            (ROWS, TensorView::new(Dtype::I32, vec![rows.len(), LANE_COUNT], bytemuck::cast_slice(rows))?),
        ];
        let metadata = deployment_id.map(|id| [(DEPLOYMENT_ID.into(), id.into())].into());
        let bytes = safetensors::serialize(tensors, metadata)?;
        replace_model_file(path, |file| file.write_all(&bytes))
    };
    export().with_context(|| format!("cannot write {}", path.display()))
}

fn is_safetensors(path: &Path) -> Result<bool> {
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("safetensors") => Ok(true),
        Some("npy") => Ok(false),
        _ => bail!("the file name must end in .safetensors or .npy"),
    }
}

fn check_tensor(name: &str, tensor: &Tensor, expected_length: usize) -> Result<()> {
    let length = tensor.values.len();
    ensure!(length == expected_length, "{name} has {length} values, but {expected_length} were expected");
    if let Some(index) = tensor.values.iter().position(|value| !value.is_finite()) {
        let (row, value) = (index / tensor.shape.get(1).unwrap_or(&1), tensor.values[index]);
        bail!("{name} has the value {value} in row {row}, which is not a finite number");
    }
    Ok(())
}

fn read_safetensors(path: &Path) -> Result<EmbeddingFile> {
    let bytes = std::fs::read(path)?;
    let file = SafeTensors::deserialize(&bytes)?;
    let read_tensor = |name: &str| -> Result<Option<Tensor>> {
        let Ok(view) = file.tensor(name) else { return Ok(None) };
        let values = match view.dtype() {
            Dtype::F16 => convert_bytes(view.data(), |bytes| half::f16::from_le_bytes(bytes).to_f32()),
            Dtype::BF16 => convert_bytes(view.data(), |bytes| half::bf16::from_le_bytes(bytes).to_f32()),
            Dtype::F32 => convert_bytes(view.data(), f32::from_le_bytes),
            Dtype::F64 => convert_bytes(view.data(), |bytes| f64::from_le_bytes(bytes) as f32),
            Dtype::I32 => convert_bytes(view.data(), |bytes| i32::from_le_bytes(bytes) as f32),
            Dtype::I64 => convert_bytes(view.data(), |bytes| i64::from_le_bytes(bytes) as f32),
            other => bail!("{name} has the type {other:?}; convert it to float32"),
        };
        Ok(Some(Tensor { shape: view.shape().to_vec(), values }))
    };
    let names = file.names();
    let embeddings_name = match names[..] {
        [only] if only != BIASES && only != RATER_COUNTS => only,
        _ => EMBEDDINGS,
    };
    let embeddings = read_tensor(embeddings_name)?
        .with_context(|| format!("no tensor is named {EMBEDDINGS:?}; the file has {names:?}"))?;
    if let Some(name) = names.iter().filter(|name| ![embeddings_name, BIASES, RATER_COUNTS, ROWS].contains(name)).min()
    {
        bail!("the tensor {name:?} is unknown; name it {BIASES:?} or {RATER_COUNTS:?}, or remove it");
    }
    let decode_rows = |view: TensorView| {
        ensure!(
            view.dtype() == Dtype::I32 && matches!(view.shape(), [_, LANE_COUNT]),
            "the tensor {ROWS:?} must be int32 with {LANE_COUNT} columns, as an export writes it; remove it"
        );
        Ok(view.data().chunks_exact(size_of::<Row>()).map(bytemuck::pod_read_unaligned).collect())
    };
    let rows = file.tensor(ROWS).ok().filter(|_| embeddings_name != ROWS).map(decode_rows).transpose()?;
    let (_, header) = SafeTensors::read_metadata(&bytes)?;
    let deployment_id = header.metadata().as_ref().and_then(|metadata| metadata.get(DEPLOYMENT_ID).cloned());
    let (biases, rater_counts) = (read_tensor(BIASES)?, read_tensor(RATER_COUNTS)?);
    Ok(EmbeddingFile { embeddings, biases, rater_counts, rows, deployment_id })
}

fn convert_bytes<const SIZE: usize>(bytes: &[u8], convert: fn([u8; SIZE]) -> f32) -> Vec<f32> {
    bytes.as_chunks().0.iter().copied().map(convert).collect()
}

fn open_npy(path: &Path) -> Result<NpyFile<BufReader<File>>> {
    Ok(NpyFile::new(BufReader::new(File::open(path)?))?)
}

fn read_npy_tensor(path: &Path) -> Result<Tensor> {
    let file = open_npy(path)?;
    let shape = file.shape().iter().map(|&length| length as usize).collect();
    let values = match file.dtype().descr().trim_matches(['\'', '<', '>']) {
        "f4" => read_npy_values(file)?,
        "f8" => read_npy_values::<f64>(file)?.into_iter().map(|value| value as f32).collect(),
        "f2" => read_npy_values::<half::f16>(file)?.into_iter().map(f32::from).collect(),
        other => bail!("the array has the type {other}, expected float16, float32 or float64"),
    };
    Ok(Tensor { shape, values })
}

/// Returns the values in row-major order.
fn read_npy_values<T: npyz::Deserialize + Copy>(file: NpyFile<BufReader<File>>) -> Result<Vec<T>> {
    let (order, shape) = (file.order(), file.shape().to_vec());
    let values: Vec<T> = file.into_vec()?;
    let (npyz::Order::Fortran, &[row_count, width]) = (order, &shape[..]) else { return Ok(values) };
    Ok((0..row_count * width).map(|index| values[(index % width * row_count + index / width) as usize]).collect())
}

fn write_npy<T: npyz::AutoSerialize + Copy, const WIDTH: usize>(path: &Path, rows: &[[T; WIDTH]]) -> Result<()> {
    replace_model_file(path, |file| {
        let mut file = BufWriter::new(file);
        let options = npyz::WriteOptions::new().default_dtype().shape(&[rows.len() as u64, WIDTH as u64]);
        let mut writer = options.writer(&mut file).begin_nd()?;
        writer.extend(rows.as_flattened().iter().copied())?;
        writer.finish()?;
        file.flush()
    })
}

fn replace_model_file(path: &Path, write: impl FnOnce(&mut File) -> io::Result<()>) -> Result<()> {
    Ok(duet_io::replace_public_file(path, write)?)
}
