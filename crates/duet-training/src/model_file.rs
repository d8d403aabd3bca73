//! Converts between model rows and floating-point embeddings in safetensors or NumPy files.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use duet_model::{DIMENSION, LANE_COUNT, MAX_COMPONENT, Row, Settings, Track, generate_initial_rows};
use npyz::{NpyFile, WriterBuilder};
use rayon::prelude::*;
use safetensors::tensor::{Dtype, SafeTensors, TensorView};

const EMBEDDINGS: &str = "embeddings";
const BIASES: &str = "biases";
const RATER_COUNTS: &str = "rater_counts";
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
/// or `embeddings` with optional `biases` and `rater_counts`.
///
/// Components beyond the matrix's columns, and the rows reserved up to `catalog_rows`, take the initial values of `seed`.
pub fn import_embeddings(path: &Path, settings: &Settings, seed: u64, catalog_rows: u32) -> Result<Vec<Row>> {
    let file = EmbeddingFile::read(path, catalog_rows)?;
    let mut rows = vec![[0; LANE_COUNT]; catalog_rows as usize];
    generate_initial_rows(settings, seed, 0, &mut rows);
    file.write_rows(settings, &mut rows);
    Ok(rows)
}

/// The validated contents of a file that [`import_embeddings`] accepts.
pub struct EmbeddingFile {
    embeddings: Tensor,
    biases: Option<Tensor>,
    rater_counts: Option<Tensor>,
}

impl EmbeddingFile {
    /// Reads a file with at most `catalog_rows` rows.
    pub fn read(path: &Path, catalog_rows: u32) -> Result<Self> {
        let read = || -> Result<_> {
            let (embeddings, [biases, rater_counts]) =
                if is_safetensors(path)? { read_safetensors(path)? } else { (read_npy_tensor(path)?, [None, None]) };
            let [row_count @ (1..), width @ 1..=DIMENSION] = embeddings.shape[..] else {
                bail!(
                    "the shape is {:?}, but must be one row for each track and 1 to {DIMENSION} columns",
                    embeddings.shape
                );
            };
            check_tensor(EMBEDDINGS, &embeddings, row_count * width, -MAX_COMPONENT, MAX_COMPONENT)?;
            biases
                .iter()
                .try_for_each(|tensor| check_tensor(BIASES, tensor, row_count, -MAX_COMPONENT, MAX_COMPONENT))?;
            rater_counts.iter().try_for_each(|tensor| check_tensor(RATER_COUNTS, tensor, row_count, 0.0, f32::MAX))?;

            ensure!(
                row_count <= catalog_rows as usize,
                "the file has {row_count} rows, but catalog_rows={catalog_rows}"
            );
            Ok(Self { embeddings, biases, rater_counts })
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

    /// Encodes the file's tracks into the first of `rows`. A track keeps the fields that the file lacks.
    pub fn write_rows(&self, settings: &Settings, rows: &mut [Row]) {
        let width = self.embeddings.shape[1];
        rows.par_iter_mut().zip(self.embeddings.values.par_chunks(width)).enumerate().for_each(
            |(index, (row, values))| {
                let mut track = Track::decode(settings, row);
                track.embedding[..width].copy_from_slice(values);
                track.bias = self.biases.as_ref().map_or(track.bias, |tensor| tensor.values[index]);
                track.rater_count =
                    self.rater_counts.as_ref().map_or(track.rater_count, |tensor| tensor.values[index] as u32);
                *row = track.encode(settings);
            },
        );
    }
}

/// Writes the decoded rows. A `.npy` file gets the embeddings; a `.safetensors` file also gets `biases` and `rater_counts`.
pub fn export_embeddings(path: &Path, settings: &Settings, rows: &[Row]) -> Result<()> {
    let export = || -> Result<_> {
        let (embeddings, (biases, rater_counts)): (Vec<_>, (Vec<_>, Vec<_>)) = (rows.par_iter())
            .map(|row| Track::decode(settings, row))
            .map(|track| (track.embedding, (track.bias, track.rater_count as i32)))
            .unzip();
        if !is_safetensors(path)? {
            return write_npy(path, &embeddings);
        }
        let tensors = [
            (EMBEDDINGS, TensorView::new(Dtype::F32, vec![rows.len(), DIMENSION], bytemuck::cast_slice(&embeddings))?),
            (BIASES, TensorView::new(Dtype::F32, vec![rows.len()], bytemuck::cast_slice(&biases))?),
            (RATER_COUNTS, TensorView::new(Dtype::I32, vec![rows.len()], bytemuck::cast_slice(&rater_counts))?),
        ];
        Ok(safetensors::serialize_to_file(tensors, None, path)?)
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

fn check_tensor(name: &str, tensor: &Tensor, expected_length: usize, min: f32, max: f32) -> Result<()> {
    let length = tensor.values.len();
    ensure!(length == expected_length, "{name} has {length} values, but {expected_length} were expected");
    if let Some(index) = tensor.values.iter().position(|value| !(min..=max).contains(value)) {
        let (row, value) = (index / tensor.shape.get(1).unwrap_or(&1), tensor.values[index]);
        ensure!(value.is_finite(), "{name} has the value {value} in row {row}, which is not a finite number");
        bail!("{name} has the value {value} in row {row}, outside the range {min} to {max:e}; scale the values first");
    }
    Ok(())
}

/// Returns the embeddings, and the biases and rater counts if the file has them.
fn read_safetensors(path: &Path) -> Result<(Tensor, [Option<Tensor>; 2])> {
    let bytes = std::fs::read(path)?;
    let file = SafeTensors::deserialize(&bytes)?;
    let read_tensor = |name: &str| -> Result<Option<Tensor>> {
        let Ok(view) = file.tensor(name) else { return Ok(None) };
        let values = match view.dtype() {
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
    if let Some(name) = names.iter().filter(|name| ![embeddings_name, BIASES, RATER_COUNTS].contains(name)).min() {
        bail!("the tensor {name:?} is unknown; name it {BIASES:?} or {RATER_COUNTS:?}, or remove it");
    }
    Ok((embeddings, [read_tensor(BIASES)?, read_tensor(RATER_COUNTS)?]))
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
        "f2" => bail!("the array has the type float16; convert it to float32"),
        other => bail!("the array has the type {other}, expected float32 or float64"),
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
    let mut file = BufWriter::new(File::create(path)?);
    let options = npyz::WriteOptions::new().default_dtype().shape(&[rows.len() as u64, WIDTH as u64]);
    let mut writer = options.writer(&mut file).begin_nd()?;
    writer.extend(rows.as_flattened().iter().copied())?;
    writer.finish()?;
    Ok(file.flush()?)
}
