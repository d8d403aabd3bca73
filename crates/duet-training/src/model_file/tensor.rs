//! Finds the arrays in a safetensors or NumPy file, and reads any run of their rows.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use npyz::NpyHeader;
use safetensors::tensor::{Dtype, Metadata};

/// The limit of the safetensors format.
const MAX_HEADER_BYTES: u64 = 100_000_000;

/// An array in an open file.
pub(super) struct Tensor {
    pub(super) shape: Vec<usize>,
    pub(super) dtype: Dtype,
    file: Arc<File>,
    offset: u64,
    is_big_endian: bool,
    is_column_major: bool,
}

impl Tensor {
    /// Returns the tensors of a safetensors file by their names, and its header.
    pub(super) fn open_safetensors(path: &Path) -> Result<(BTreeMap<String, Self>, Metadata)> {
        let (mut file, mut prefix) = (File::open(path)?, [0; size_of::<u64>()]);
        file.read_exact(&mut prefix).context("the file has no safetensors header")?;
        let header_bytes = u64::from_le_bytes(prefix);
        ensure!(header_bytes <= MAX_HEADER_BYTES, "the file has no safetensors header");
        let header: Metadata = serde_json::from_reader(BufReader::new((&file).take(header_bytes)))
            .context("the safetensors header is invalid")?;
        let (file, data_offset) = (Arc::new(file), prefix.len() as u64 + header_bytes);
        check_size(&file, u128::from(data_offset) + header.data_len() as u128)?;
        let tensors = header.tensors().into_iter().map(|(name, info)| {
            let (shape, offset) = (info.shape.clone(), data_offset + info.data_offsets.0 as u64);
            let (dtype, file) = (info.dtype, file.clone());
            (name, Self { shape, dtype, file, offset, is_big_endian: false, is_column_major: false })
        });
        Ok((tensors.collect(), header))
    }

    /// Returns the array in a NumPy file. `check_header` gets its shape and the name of its type, such as `f4`.
    pub(super) fn open_npy(path: &Path, check_header: impl FnOnce(&[usize], &str) -> Result<Dtype>) -> Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        let header = NpyHeader::from_reader(&mut reader)?;
        let description = header.dtype().descr();
        let shape = Vec::from_iter(header.shape().iter().map(|&length| length as usize));
        let dtype = check_header(&shape, description.trim_matches(['\'', '<', '>']))?;
        let (offset, file) = (reader.stream_position()?, Arc::new(reader.into_inner()));
        check_size(&file, u128::from(offset) + u128::from(header.len()) * (dtype.bitsize() / 8) as u128)?;
        let (is_big_endian, is_column_major) = (description.contains('>'), header.order() == npyz::Order::Fortran);
        Ok(Self { shape, dtype, file, offset, is_big_endian, is_column_major })
    }

    /// Returns the values of `rows` in row-major order, or an error that has the tensor's `name` if one is not finite.
    pub(super) fn read_floats(&self, name: &str, rows: Range<usize>, width: usize) -> Result<Vec<f32>> {
        let values = match self.dtype {
            Dtype::F16 => self.read_values(&rows, width, |bytes| half::f16::from_le_bytes(bytes).to_f32()),
            Dtype::BF16 => self.read_values(&rows, width, |bytes| half::bf16::from_le_bytes(bytes).to_f32()),
            Dtype::F32 => self.read_values(&rows, width, f32::from_le_bytes),
            Dtype::F64 => self.read_values(&rows, width, |bytes| f64::from_le_bytes(bytes) as f32),
            Dtype::I32 => self.read_values(&rows, width, |bytes| i32::from_le_bytes(bytes) as f32),
            Dtype::I64 => self.read_values(&rows, width, |bytes| i64::from_le_bytes(bytes) as f32),
            other => bail!("{name} has the type {other:?}; convert it to float32"),
        }?;
        if let Some(index) = values.iter().position(|value| !value.is_finite()) {
            let (row, value) = (rows.start + index / width, values[index]);
            bail!("{name} has the value {value} in row {row}, which is not a finite number");
        }
        Ok(values)
    }

    /// Returns the values of `rows` in row-major order. `convert` gets the little-endian bytes of each.
    pub(super) fn read_values<T: Copy, const SIZE: usize>(
        &self,
        rows: &Range<usize>,
        width: usize,
        convert: impl Fn([u8; SIZE]) -> T,
    ) -> Result<Vec<T>> {
        let mut bytes = vec![0; rows.len() * width * SIZE];
        let read = |bytes: &mut [u8], index: usize| self.file.read_exact_at(bytes, self.offset + (index * SIZE) as u64);
        match self.is_column_major {
            true => (bytes.chunks_mut((rows.len() * SIZE).max(1)).enumerate())
                .try_for_each(|(column, bytes)| read(bytes, column * self.shape[0] + rows.start))?,
            false => read(&mut bytes, rows.start * width)?,
        }
        let elements = bytes.as_chunks_mut::<SIZE>().0;
        if self.is_big_endian {
            elements.iter_mut().for_each(|element| element.reverse());
        }
        let transpose = |index: usize| convert(elements[index % width * rows.len() + index / width]);
        Ok(match self.is_column_major {
            true => (0..elements.len()).map(transpose).collect(),
            false => elements.iter().copied().map(&convert).collect(),
        })
    }
}

fn check_size(file: &File, expected_bytes: u128) -> Result<()> {
    let size_bytes = file.metadata()?.len();
    ensure!(u128::from(size_bytes) >= expected_bytes, "the file has {size_bytes} bytes, expected {expected_bytes}");
    Ok(())
}
