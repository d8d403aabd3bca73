//! Writes decoded rows to an embedding file, a few at a time.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use duet_model::{COUNT_LANE, DIMENSION, LANE_COUNT, Row, Settings, TrackStatus};
use npyz::WriterBuilder;
use rayon::prelude::*;
use safetensors::tensor::{Dtype, Metadata, TensorInfo};

use super::{
    ADDED_ROW_END, ASSIGNED_ROWS, BIASES, CHUNK_ROW_COUNT, DEPLOYMENT_ID, EMBEDDINGS, RATER_COUNTS, ROWS, RULE,
    STATUSES, UNIT, VERSION, decode_sums, is_safetensors,
};

/// The name, the type and the columns of each tensor of a safetensors file, in their order. A NumPy file has the first,
/// and only the export of a deployment has the last.
const TENSORS: [(&str, Dtype, Option<usize>); 5] = [
    (EMBEDDINGS, Dtype::F32, Some(DIMENSION)),
    (BIASES, Dtype::F32, None),
    (RATER_COUNTS, Dtype::I32, None),
    (ROWS, Dtype::I32, Some(LANE_COUNT)),
    (STATUSES, Dtype::I32, None),
];
const VALUE_BYTES: usize = size_of::<f32>();

/// What the metadata of a safetensors file says about the exported version.
#[derive(Clone, Copy, Debug)]
pub struct ExportOrigin<'a> {
    /// The ID of the deployment.
    pub deployment_id: &'a str,
    /// The version.
    pub version: u64,
    /// The rows from this one on have no track.
    pub assigned_row_count: u32,
    /// The end of the rows that `duet catalog add` had assigned, or 0.
    pub added_row_end: u32,
}

/// Writes the decoded rows. A `.npy` file gets the embeddings; a `.safetensors` file also gets `biases`, `rater_counts`
/// and the exact `rows`, and its metadata names their `deployment_id`.
pub fn export_embeddings(path: &Path, settings: &Settings, deployment_id: Option<&str>, rows: &[Row]) -> Result<()> {
    let assigned_row_count = rows.len() as u32;
    let origin = deployment_id.map(|deployment_id| ExportOrigin {
        deployment_id,
        version: 0,
        assigned_row_count,
        added_row_end: 0,
    });
    let chunks = rows.chunks(CHUNK_ROW_COUNT).map(|rows| Ok((rows, vec![TrackStatus::Active; rows.len()])));
    export_chunks(path, settings, origin, rows.len(), chunks)
}

/// Like [`export_embeddings`], for `row_count` rows that arrive in `chunks`. With an `origin` each chunk has its rows'
/// statuses. An error leaves an earlier file as it was.
pub fn export_chunks(
    path: &Path,
    settings: &Settings,
    origin: Option<ExportOrigin<'_>>,
    row_count: usize,
    chunks: impl Iterator<Item = Result<(impl AsRef<[Row]>, Vec<TrackStatus>)>>,
) -> Result<()> {
    let describe_failure = || format!("cannot write {}", path.display());
    let is_safetensors = is_safetensors(path).with_context(describe_failure)?;
    let write = |file: &mut File| {
        let tensor_count = if is_safetensors { TENSORS.len() - usize::from(origin.is_none()) } else { 1 };
        let header = match is_safetensors {
            true => encode_safetensors_header(row_count, tensor_count, settings, origin)?,
            false => encode_npy_header(row_count)?,
        };
        file.write_all(&header)?;
        let mut first_row = 0;
        for chunk in chunks {
            let (chunk, statuses) = chunk?;
            let rows = chunk.as_ref();
            let (embeddings, biases): (Vec<[f32; DIMENSION]>, Vec<_>) = (rows.par_iter())
                .map(|row| decode_sums(settings, row))
                .map(|[embedding @ .., bias]| (embedding, bias))
                .unzip();
            let rater_counts = Vec::from_iter(rows.iter().map(|row| row[COUNT_LANE]));
            let status_codes = Vec::from_iter(statuses.into_iter().map(|status| status as i32));
            let contents: [&[u8]; TENSORS.len()] = [
                bytemuck::cast_slice(&embeddings),
                bytemuck::cast_slice(&biases),
                bytemuck::cast_slice(&rater_counts),
                bytemuck::cast_slice(rows),
                bytemuck::cast_slice(&status_codes),
            ];
            let mut tensor_offset = header.len();
            for (bytes, (_, _, width)) in contents.into_iter().zip(TENSORS).take(tensor_count) {
                let row_bytes = width.unwrap_or(1) * VALUE_BYTES;
                file.write_all_at(bytes, (tensor_offset + first_row * row_bytes) as u64)?;
                tensor_offset += row_count * row_bytes;
            }
            first_row += rows.len();
        }
        ensure!(first_row == row_count, "the model has {first_row} rows, expected {row_count}");
        Ok(())
    };
    duet_io::replace_public_file(path, |file| write(file).map_err(io::Error::other)).with_context(describe_failure)
}

fn encode_safetensors_header(
    row_count: usize,
    tensor_count: usize,
    settings: &Settings,
    origin: Option<ExportOrigin<'_>>,
) -> Result<Vec<u8>> {
    let mut end = 0;
    let tensors = TENSORS.map(|(name, dtype, width)| {
        let start = end;
        end += row_count * width.unwrap_or(1) * VALUE_BYTES;
        let shape = [row_count].into_iter().chain(width).collect();
        (name.to_owned(), TensorInfo { dtype, shape, data_offsets: (start, end) })
    });
    let mut metadata = vec![(RULE, settings.rule.to_string()), (UNIT, settings.get_effective_unit().to_string())];
    if let Some(ExportOrigin { deployment_id, version, assigned_row_count, added_row_end }) = origin {
        metadata.extend([(DEPLOYMENT_ID, deployment_id.into()), (VERSION, version.to_string())]);
        metadata.extend([(ASSIGNED_ROWS, assigned_row_count.to_string()), (ADDED_ROW_END, added_row_end.to_string())]);
    }
    let metadata = metadata.into_iter().map(|(key, value)| (key.into(), value)).collect();
    let mut header = serde_json::to_value(Metadata::new(Some(metadata), tensors[..tensor_count].into())?)?;
    // The metadata is a hash map, and two exports of one version must be equal.
    header.sort_all_objects();
    let mut json = serde_json::to_vec(&header)?;
    json.resize(json.len().next_multiple_of(size_of::<u64>()), b' ');
    Ok([&(json.len() as u64).to_le_bytes()[..], &json].concat())
}

fn encode_npy_header(row_count: usize) -> Result<Vec<u8>> {
    let mut header = Vec::new();
    let options = npyz::WriteOptions::<f32>::new().default_dtype().shape(&[row_count as u64, DIMENSION as u64]);
    // The writer puts out the header at once. Its values would be written one by one.
    drop(options.writer(&mut header).begin_nd()?);
    Ok(header)
}
