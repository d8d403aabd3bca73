//! Durable writing of a private key, such that a killed process leaves no stray copy.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use duet_io::Destination;

/// Returns the file that `path` leads to. Fails if a replacement would leave the old key under another name.
pub(crate) fn resolve_private_file(path: &Path) -> io::Result<Destination> {
    let destination = Destination::resolve(path)?;
    match destination.metadata.as_ref().map(MetadataExt::nlink) {
        Some(link_count @ 2..) => Err(io::Error::other(format!(
            "the file has {link_count} hard links, and the others would keep its old contents; remove them, or use symbolic links"
        ))),
        _ => Ok(destination),
    }
}

/// Atomically and durably creates or replaces the file that `path` leads to.
///
/// The file has no name until it is complete and synced. A link cannot replace a file, so a replacement is named
/// `PATH.new` between two system calls, as is any file on a file system without `O_TMPFILE`, such as NFS. A watchdog
/// removes that name if this process is killed. After a loss of power, the next write to `path` does.
pub(crate) fn write_private_file(path: &Path, text: &str) -> io::Result<()> {
    write_destination(&resolve_private_file(path)?, text)
}

fn write_destination(destination: &Destination, text: &str) -> io::Result<()> {
    let staging_path = destination.path.with_added_extension("new");
    fs::remove_file(&staging_path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    let mut watchdog = crate::spawn_watchdog(r#"rm -f -- "$1""#, &[&staging_path]).map_err(io::Error::other)?;
    let result = write_through_staging_path(destination, &staging_path, text);
    watchdog.wait().and(result)
}

fn write_through_staging_path(destination: &Destination, staging_path: &Path, text: &str) -> io::Result<()> {
    let (path, is_replacement) = (&destination.path, destination.metadata.is_some());
    let directory = path.parent().expect("a file is in a directory");
    let write = |file: &mut File| set_access(destination, file).and_then(|()| file.write_all(text.as_bytes()));
    match link_unnamed_file(directory, if is_replacement { staging_path } else { path }, write) {
        Ok(()) if !is_replacement => {}
        Ok(()) => fs::rename(staging_path, path)?,
        Err(error) if error.kind() == ErrorKind::Unsupported => {
            return duet_io::replace_file(path, staging_path, write);
        }
        Err(error) => return Err(error),
    }
    duet_io::sync_directory(directory)
}

/// Keeps the owner, and the group through which root provides a key, so that the node can still read it. The mode is
/// otherwise 0600, whatever the umask.
fn set_access(destination: &Destination, file: &File) -> io::Result<()> {
    let is_provided_by_root = destination.copy_owner(file)
        && (destination.metadata.as_ref())
            .is_some_and(|old| old.uid() == 0 && old.gid() != 0 && old.mode() & 0o077 == 0o040);
    file.set_permissions(Permissions::from_mode(if is_provided_by_root { 0o640 } else { 0o600 }))
}

#[cfg(target_os = "linux")]
fn link_unnamed_file(directory: &Path, path: &Path, write: impl Fn(&mut File) -> io::Result<()>) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    use rustix::fs::{AtFlags, CWD, OFlags, linkat, open};

    let mut file = File::from(open(directory, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, 0o600.into())?);
    write(&mut file)?;
    file.sync_all()?;
    Ok(linkat(CWD, format!("/proc/self/fd/{}", file.as_raw_fd()), CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}

#[cfg(not(target_os = "linux"))]
fn link_unnamed_file(_directory: &Path, _path: &Path, _write: impl Fn(&mut File) -> io::Result<()>) -> io::Result<()> {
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
        let destination = Destination { metadata: path.metadata().ok(), path };
        assert_eq!(write_destination(&destination, "key").unwrap_err().kind(), ErrorKind::IsADirectory);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    /// Only root can create such files, so another user tests that its own group gets no access.
    #[test]
    fn a_replacement_keeps_the_access_of_the_node_and_of_nobody_else() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("worker.pem");
        let (user, group) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
        let own_case = ((user, group, 0o640), 0o600);
        let cases = [own_case, ((10001, 10001, 0o644), 0o600), ((0, 10001, 0o440), 0o640), ((0, 10001, 0o644), 0o600)];
        for &((owner, group, mode), expected_mode) in &cases[..if user == 0 { cases.len() } else { 1 }] {
            fs::write(&path, "old").and(std::os::unix::fs::chown(&path, Some(owner), Some(group))).unwrap();
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            write_private_file(&path, "new").unwrap();
            let metadata = path.metadata().unwrap();
            assert_eq!((metadata.uid(), metadata.gid(), metadata.mode() & 0o777), (owner, group, expected_mode));
        }
    }

    #[test]
    fn a_write_removes_the_staging_file_of_an_interrupted_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("worker.pem");
        for text in ["first", "second"] {
            fs::write(directory.path().join("worker.pem.new"), "interrupted").unwrap();
            write_private_file(&path, text).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), text);
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        }
    }
}
