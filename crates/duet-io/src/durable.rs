//! Changes to files and directories that survive a loss of power.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Replaces the file at `path` with what `write` writes, atomically and durably. Only its owner can read it. This is for
/// the files in Duet's own directories, so a link at `path` is replaced and not followed.
///
/// The file is first written at `staging_path`, in the same directory, which no concurrent call may use. A crash can leave
/// it there, and the next call with that path removes it. After an error, `path` may already have the new contents.
pub fn replace_file(
    path: &Path,
    staging_path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    replace_file_with_mode(path, staging_path, 0o600, write)
}

/// Like [`replace_file`], for a file that is created with `mode`, less the umask.
#[cfg_attr(not(unix), expect(unused_variables))]
pub(crate) fn replace_file_with_mode(
    path: &Path,
    staging_path: &Path,
    mode: u32,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, mode);
    // An existing staging file may be a link, or have another mode.
    let mut file = match options.write(true).create_new(true).open(staging_path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            fs::remove_file(staging_path).and_then(|()| options.open(staging_path))
        }
        result => result,
    }?;
    // On a full disk, the partial file would keep the space that a retry needs.
    write(&mut file)
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::rename(staging_path, path))
        .inspect_err(|_| _ = fs::remove_file(staging_path))?;
    sync_directory(std::path::absolute(path)?.parent().expect("a file is in a directory"))
}

/// Creates the directory at `path` if necessary, and makes it and its entries durable. An earlier process may have ended
/// between a change and its sync, so that is done even if the directory exists. Whatever the umask, only the owner can
/// write to a new directory, because a writer could replace the keys or the data in it.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o755);
    builder.recursive(true).create(path)?;
    sync_directory(path)?;
    for ancestor in path.canonicalize()?.ancestors().skip(1) {
        match sync_directory(ancestor) {
            // An ancestor that is unreadable, read-only or on a file system without syncs holds no entry of this call.
            Err(error) if is_unsyncable(&error) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Makes the creations, renames and deletions in the directory at `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(path)?.sync_all() } else { Ok(()) }
}

fn is_unsyncable(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    matches!(error.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem | Unsupported)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[cfg(unix)]
    #[test]
    fn a_staging_path_that_is_a_link_is_not_written_through() {
        use std::os::unix::fs::{MetadataExt, symlink};

        let directory = tempfile::tempdir().unwrap();
        let [path, staging_path, other_path] = ["state", "state.tmp", "other"].map(|name| directory.path().join(name));
        fs::write(&other_path, "other").unwrap();
        for link in [symlink, fs::hard_link] {
            link(&other_path, &staging_path).unwrap();
            replace_file(&path, &staging_path, |file| file.write_all(b"secret")).unwrap();
            assert_eq!(fs::read_to_string(&other_path).unwrap(), "other");
            assert_eq!(path.symlink_metadata().unwrap().mode() & 0o077, 0);
        }
    }

    #[test]
    fn a_failed_write_keeps_the_old_contents_and_no_write_leaves_a_staging_file() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("new/nested");
        create_directory(&directory).unwrap();
        let (path, staging_path) = (directory.join("state"), directory.join("state.tmp"));
        fs::write(&staging_path, "a longer write that was interrupted").unwrap();
        for (text, result) in [("first", Ok(())), ("second", Err(io::ErrorKind::StorageFull))] {
            let write = |file: &mut File| file.write_all(text.as_bytes()).and(result.map_err(Into::into));
            assert_eq!(replace_file(&path, &staging_path, write).map_err(|error| error.kind()), result);
            assert_eq!((fs::read_to_string(&path).unwrap().as_str(), staging_path.exists()), ("first", false));
        }
    }
}
