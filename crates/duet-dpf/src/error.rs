//! The crate's error type.

use std::ops::Range;

use crate::{Backend, MAX_CATALOG_ROWS, MAX_COMPACT_ROWS, MAX_ROWS};

/// Why a key could not be generated or decoded. No variant holds a row index, a value or a seed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The catalog is empty or too large.
    #[error("row_count={0} is outside the supported range 1..={MAX_CATALOG_ROWS}")]
    InvalidRowCount(u32),
    /// The size of a section does not suit the catalog.
    #[error(
        "section_rows={section_rows} must be a power of two in {min_rows}..={MAX_CATALOG_ROWS} for row_count={row_count}"
    )]
    InvalidSectionRows {
        /// The size that was requested.
        section_rows: u32,
        /// Rows in the catalog.
        row_count: u32,
        /// The smallest valid size.
        min_rows: u32,
    },
    /// A range is empty, or does not consist of whole sections.
    #[error("rows={rows:?} are not whole sections of row_count={row_count} with section_rows={section_rows}")]
    InvalidRange {
        /// The rows that were requested.
        rows: Range<u32>,
        /// Rows in the catalog.
        row_count: u32,
        /// Rows in each section but the last.
        section_rows: u32,
    },
    /// Partial checks cannot be combined. It says nothing about the upload.
    #[error("the partial checks do not cover every row once under the same key and challenges")]
    MismatchedParts,
    /// A key was requested for more than [`MAX_ROWS`] rows.
    #[error("a key holds at most {MAX_ROWS} rows, but the request has {0}")]
    TooManyRows(usize),
    /// A compact key was requested for more than [`MAX_COMPACT_ROWS`] rows.
    #[error("a compact key holds at most {MAX_COMPACT_ROWS} rows, but the update has {0}")]
    TooManyCompactRows(usize),
    /// A requested row is not in the catalog.
    #[error("a row index is not below row_count={row_count}")]
    RowOutOfRange {
        /// Rows in the catalog.
        row_count: u32,
    },
    /// An update names one row twice.
    #[error("an update contains the same row index twice")]
    DuplicateRow,
    /// An update extends the tree of a fetch, but names a row that the fetch did not request.
    #[error("an update contains a row that its session did not fetch")]
    RowNotFetched,
    /// A share or an answer has the wrong size for the catalog.
    #[error("the {field} has {actual_bytes} bytes, expected {expected_bytes}")]
    InvalidLength {
        /// The share or answer concerned.
        field: &'static str,
        /// The size that the catalog determines.
        expected_bytes: usize,
        /// The size received.
        actual_bytes: usize,
    },
    /// The public share has a format version that this build does not read.
    #[error("the public share has format version {actual}, expected {expected}")]
    UnsupportedVersion {
        /// The version that this build reads.
        expected: u8,
        /// The version received.
        actual: u8,
    },
    /// A correction word is not in canonical form.
    #[error("a correction word at tree level {level} has nonzero spare bits")]
    NonzeroSpareBits {
        /// The level that the word corrects; the top level is 0.
        level: usize,
    },
    /// The operators check an upload under different secrets, limits or checked rows. It says nothing about the upload.
    #[error("the operators' range challenges have different fingerprints")]
    ChallengeMismatch,
    /// The answer to a fetch is not the one that the version implies. Which test failed depends on the rows.
    #[error("the fetch answer failed verification")]
    InvalidAnswer,
    /// An update key has changed in memory since it was generated or decoded.
    #[error("an update key has changed in memory since it was generated or decoded")]
    DamagedKey,
    /// Memory that an evaluation has used, other than the keys, has changed. Its results must not be sent or summed.
    #[error("the memory of {0} does not match its checksum")]
    DamagedMemory(&'static str),
    /// The memory of a serving table has changed since it was written.
    #[error("the serving table does not match its checksums")]
    DamagedTable,
    /// The name is not that of a back end which this processor supports.
    #[error("backend={0:?} is not supported on this processor; supported: {names}", names = list_backend_names())]
    UnsupportedBackend(String),
    /// The benchmark computed a wrong result.
    #[error("the benchmark's {0} result is incorrect")]
    IncorrectResult(&'static str),
    /// The benchmark could not allocate a table.
    #[error("cannot allocate a table of {row_count} rows")]
    OutOfMemory {
        /// Rows in the table.
        row_count: usize,
    },
}

fn list_backend_names() -> String {
    Backend::list_supported().iter().map(Backend::to_string).collect::<Vec<_>>().join(", ")
}

/// Fails unless `bytes` has exactly `expected_bytes` bytes.
pub(crate) fn check_length(field: &'static str, bytes: &[u8], expected_bytes: usize) -> Result<(), Error> {
    if bytes.len() == expected_bytes {
        return Ok(());
    }
    Err(Error::InvalidLength { field, expected_bytes, actual_bytes: bytes.len() })
}
