//! Why a rating file is refused.

use std::path::PathBuf;

/// A rating file that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The file cannot be read.
    #[error("cannot read {path}")]
    Io {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        source: std::io::Error,
    },
    /// The file as a whole is invalid.
    #[error("{path} {reason}")]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with the file.
        reason: String,
    },
    /// One line is invalid or ambiguous.
    #[error("{path}, line {line}: {reason}")]
    InvalidLine {
        /// The file.
        path: PathBuf,
        /// The one-based line number.
        line: usize,
        /// What is wrong with the line.
        reason: String,
    },
}

/// A [`ReadError`] without its path.
pub(super) enum ParseError {
    File(String),
    Line(usize, String),
}
