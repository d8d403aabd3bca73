//! Durable writing of a private key, such that a killed process leaves no stray copy.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

/// Atomically and durably creates or replaces `path`, a file in `directory`.
///
/// The file has no name until it is complete and synced. A link cannot replace a file, so a replacement is named
/// `PATH.new` between two system calls, as is any file on a file system without `O_TMPFILE`, such as NFS. A watchdog
/// removes that name if this process is killed. After a loss of power, the next write to `path` does.
pub(crate) fn write_private_file(directory: &Path, path: &Path, text: &str) -> io::Result<()> {
    let staging_path = path.with_added_extension("new");
    fs::remove_file(&staging_path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    let mut watchdog = crate::spawn_watchdog(r#"rm -f -- "$1""#, &[&staging_path]).map_err(io::Error::other)?;
    let result = write_through_staging_path(directory, path, &staging_path, text);
    watchdog.wait().and(result)
}

fn write_through_staging_path(directory: &Path, path: &Path, staging_path: &Path, text: &str) -> io::Result<()> {
    let is_replacement = path.symlink_metadata().is_ok();
    match link_unnamed_file(directory, if is_replacement { staging_path } else { path }, text) {
        Ok(()) if !is_replacement => {}
        Ok(()) => fs::rename(staging_path, path)?,
        Err(error) if error.kind() == ErrorKind::Unsupported => {
            return duet_io::replace_file(path, staging_path, |file| file.write_all(text.as_bytes()));
        }
        Err(error) => return Err(error),
    }
    duet_io::sync_directory(directory)
}

#[cfg(target_os = "linux")]
fn link_unnamed_file(directory: &Path, path: &Path, text: &str) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    use rustix::fs::{AtFlags, CWD, OFlags, linkat, open};

    let mut file = fs::File::from(open(directory, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, 0o600.into())?);
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    Ok(linkat(CWD, format!("/proc/self/fd/{}", file.as_raw_fd()), CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}

#[cfg(not(target_os = "linux"))]
fn link_unnamed_file(_directory: &Path, _path: &Path, _text: &str) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The watchdog sees the same end of its input as after a kill between the link and the rename.
    #[test]
    fn a_staging_file_that_is_not_renamed_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("worker.pem");
        fs::create_dir(&path).unwrap();
        assert_eq!(write_private_file(directory.path(), &path, "key").unwrap_err().kind(), ErrorKind::IsADirectory);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_write_removes_the_staging_file_of_an_interrupted_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("worker.pem");
        for text in ["first", "second"] {
            fs::write(directory.path().join("worker.pem.new"), "interrupted").unwrap();
            write_private_file(directory.path(), &path, text).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), text);
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        }
    }
}
