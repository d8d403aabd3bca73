//! Changes to the data directory of a node that is not running.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use walkdir::WalkDir;

/// Leaves `directory` empty.
pub(crate) fn erase_directory(directory: &Path) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => fs::create_dir_all(directory),
    }
    .with_context(|| format!("cannot erase {}", directory.display()))
}

/// Replaces the contents of `destination` with those of `source`. Immutable files are linked instead of copied.
pub(crate) fn copy_directory(source: &Path, destination: &Path, is_immutable: bool) -> Result<()> {
    erase_directory(destination)?;
    for entry in WalkDir::new(source).min_depth(1) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        let result = match entry.file_type().is_dir() {
            true => fs::create_dir(&path),
            false if is_immutable => fs::hard_link(entry.path(), &path),
            false => fs::copy(entry.path(), &path).map(drop),
        };
        result.with_context(|| format!("cannot copy {} to {}", entry.path().display(), path.display()))?;
    }
    Ok(())
}

/// Flips one bit in the middle of every file below `directory`.
pub(crate) fn corrupt_files(directory: &Path) -> Result<()> {
    for entry in WalkDir::new(directory).min_depth(2) {
        let entry = entry?;
        let length = entry.metadata()?.len();
        if entry.file_type().is_file() && length > 0 {
            let (file, mut byte) = (File::options().read(true).write(true).open(entry.path())?, [0]);
            file.read_exact_at(&mut byte, length / 2)?;
            file.write_all_at(&[byte[0] ^ 1], length / 2)?;
        }
    }
    Ok(())
}
