//! All of a worker's file I/O.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use duet_protocol::{Digest, Payload};
use duet_transport::MAX_BULK_MESSAGE_BYTES;
use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::fs::StatVfs;
use rustix::io::Errno;
use tokio::sync::Semaphore;
use tokio::time::sleep;

/// The name of the directory that holds the blobs of one deployment starts with this. The number is the format version.
const DIRECTORY_PREFIX: &str = "blobs-v1-";
/// Starts the name of every file that is deleted when the directory is opened.
pub(super) const TEMPORARY_PREFIX: &str = ".tmp";
/// The name of an empty subdirectory. Releases up to 0.2.2 read no owner file, and would delete every delta as corrupt. They
/// exit instead, because they cannot delete this entry as a temporary file.
const FORMAT_MARKER: &str = ".tmp-format-2";
/// Each operation occupies a thread, and a disk that hangs must not take all of the runtime's.
const MAX_OPERATIONS: usize = 64;
const DELETION_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The kernel fails a read of a whole page if one of its sectors is bad.
const PAGE_BYTES: usize = 4096;
/// Every blob fits in one message. A larger size comes from a corrupt inode, and a read of it could exhaust the memory.
const MAX_FILE_BYTES: u64 = MAX_BULK_MESSAGE_BYTES as u64;

/// A flat directory of files.
pub trait Disk: Send + Sync {
    /// Returns the name and the size in bytes of each file, which is 0 if it cannot be read. It is called once, before the
    /// worker starts.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;
    /// Returns the number of bytes that can still be written.
    fn get_free_bytes(&self) -> u64;
    /// Returns the number of files that can still be created, or `None` if the file system does not report it.
    fn get_free_inode_count(&self) -> Option<u64> {
        None
    }
    /// Replaces the file `name` atomically, and resolves once it would survive a loss of power.
    fn write_file(&self, name: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>>;
    /// Returns the contents of the file `name`.
    fn read_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>>;
    /// Returns at least the first `size_bytes` bytes of the file `name`, or all that it has.
    fn read_prefix(&self, name: String, _size_bytes: usize) -> BoxFuture<'_, io::Result<Payload>> {
        self.read_file(name)
    }
    /// Returns the contents of the file `name` as the device has them, and not as a cache does.
    fn read_uncached_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.read_file(name)
    }
    /// Returns the contents of the file `name`, with zeros for the parts that the device cannot read.
    fn salvage_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.read_file(name)
    }
    /// Frees the memory that caches the file `name`. A failure has no effect but that the memory stays in use.
    fn evict_file(&self, _name: String) -> BoxFuture<'static, ()> {
        async {}.boxed()
    }
    /// Deletes the file `name`. A loss of power may undo that.
    fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>>;
}

/// A directory of the file system, which this process has locked.
pub(crate) struct FileSystemDisk {
    path: PathBuf,
    /// Holds the lock on `path`.
    directory: File,
    operations: Arc<Semaphore>,
}

/// The cause of an error of the kind `NotFound` that says nothing about the file, because its volume may be detached.
#[derive(Debug, thiserror::Error)]
#[error("the directory of the stored files is missing")]
struct MissingDirectory;

impl FileSystemDisk {
    pub(crate) fn open(data_directory: &Path, deployment_id: Digest) -> Result<Self> {
        let path = data_directory.join(format!("{DIRECTORY_PREFIX}{deployment_id}"));
        let describe_failure = || format!("cannot open {}", path.display());
        let directory = open_directory(&path).with_context(describe_failure)?;
        let disk = Self { path: path.clone(), directory, operations: Arc::new(Semaphore::new(MAX_OPERATIONS)) };
        disk.delete_temporary_files().with_context(describe_failure)?;
        Ok(disk)
    }

    fn list_entries(&self) -> io::Result<Vec<fs::DirEntry>> {
        let is_marker = |entry: &fs::DirEntry| entry.file_name() == FORMAT_MARKER;
        fs::read_dir(&self.path)?.filter(|entry| !entry.as_ref().is_ok_and(is_marker)).collect()
    }

    /// Deletes what an earlier process left. A deletion that fails is repeated in the background.
    fn delete_temporary_files(&self) -> io::Result<()> {
        for entry in self.list_entries()? {
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(TEMPORARY_PREFIX)
                && let Err(error) = fs::remove_file(entry.path())
            {
                tracing::error!(name, %error, "cannot delete a temporary file");
                tokio::spawn(self.delete_temporary_file(name));
            }
        }
        Ok(())
    }

    fn run_operation<T: Send + 'static>(
        &self,
        name: String,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        run_operation(self.path.join(name), self.operations.clone(), operation).boxed()
    }

    /// Tries until the file `name` is gone. It may hold uploads, and nothing else refers to it.
    fn delete_temporary_file(&self, name: String) -> impl Future<Output = ()> + use<> {
        let (path, operations) = (self.path.join(name), self.operations.clone());
        async move {
            // A read-only file system refuses even the deletion of a file that does not exist.
            let delete_if_present = |path: &Path| fs::symlink_metadata(path).and_then(|_| fs::remove_file(path));
            let delete = || run_operation(path.clone(), operations.clone(), delete_if_present);
            while delete().await.is_err_and(|error| !is_file_absent(&error)) {
                sleep(DELETION_RETRY_DELAY).await;
            }
        }
    }
}

impl Disk for FileSystemDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        // A directory that can be listed and not searched would fail the `stat` of every file.
        fs::metadata(self.path.join("."))?;
        let describe = |entry: fs::DirEntry| {
            let name = entry.file_name().to_string_lossy().into_owned();
            match fs::metadata(entry.path()).and_then(get_valid_size) {
                Ok(size_bytes) => Ok((name, size_bytes as u64)),
                Err(error) if is_process_error(&error) => Err(error),
                Err(error) => {
                    tracing::error!(name, %error, "cannot read the size of a file");
                    Ok((name, 0))
                }
            }
        };
        self.list_entries()?.into_iter().map(describe).collect()
    }

    fn get_free_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.directory).map_or(0, |status| status.f_bavail * status.f_frsize)
    }

    fn get_free_inode_count(&self) -> Option<u64> {
        parse_free_inode_count(&rustix::fs::fstatvfs(&self.directory).ok()?)
    }

    fn write_file(&self, name: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>> {
        async move {
            // Two hedged calls can write the same blob at once.
            let staging_name = generate_temporary_name();
            let staging_path = self.path.join(&staging_name);
            let write = move |path: &Path| duet_io::replace_file(path, &staging_path, |file| file.write_all(&bytes));
            let result = self.run_operation(name, write).await;
            if result.is_err() {
                tokio::spawn(self.delete_temporary_file(staging_name));
            }
            result
        }
        .boxed()
    }

    fn read_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.run_operation(name, |path| read_contents(File::open(path)?))
    }

    fn read_prefix(&self, name: String, size_bytes: usize) -> BoxFuture<'_, io::Result<Payload>> {
        self.run_operation(name, move |path| {
            let mut bytes = Vec::with_capacity(size_bytes);
            File::open(path)?.take(size_bytes as u64).read_to_end(&mut bytes)?;
            Ok(bytes.into())
        })
    }

    fn read_uncached_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.run_operation(name, |path| {
            let file = File::open(path)?;
            // A failure to drop the pages says nothing about the file.
            evict_pages(&file).map_err(io::Error::other)?;
            read_contents(file)
        })
    }

    fn evict_file(&self, name: String) -> BoxFuture<'static, ()> {
        self.run_operation(name, |path| evict_pages(&File::open(path)?)).map(drop).boxed()
    }

    fn salvage_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.run_operation(name, |path| {
            let file = File::open(path)?;
            salvage_pages(get_valid_size(file.metadata()?)?, |page, offset| file.read_exact_at(page, offset))
        })
    }

    fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation(name, |path| fs::remove_file(path))
    }
}

async fn run_operation<T: Send + 'static>(
    path: PathBuf,
    operations: Arc<Semaphore>,
    operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let permit = operations.acquire_owned().await;
    let run = move || match operation(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.parent().is_some_and(Path::exists) => {
            Err(io::Error::new(io::ErrorKind::NotFound, MissingDirectory))
        }
        result => result,
    };
    tokio::task::spawn_blocking(move || (run(), permit).0).await?
}

/// Returns whether `error` means that the directory exists and does not have the file.
pub(crate) fn is_file_absent(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound && !error.get_ref().is_some_and(|cause| cause.is::<MissingDirectory>())
}

/// Returns whether `error` means that this process lacked a resource or was interrupted, which says nothing about the file.
pub(super) fn is_process_error(error: &io::Error) -> bool {
    use io::ErrorKind::{Interrupted, OutOfMemory, WouldBlock};
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS))
        || matches!(error.kind(), OutOfMemory | WouldBlock | Interrupted)
}

/// Returns whether `error` means that the file system cannot supply the file. File systems report damage with many error
/// numbers, such as `EIO`, `EBADMSG`, `EUCLEAN` and `ESTALE`, so each one counts unless it is known to mean something else.
pub(super) fn is_file_unreadable(error: &io::Error) -> bool {
    error.raw_os_error().is_some() && is_disk_error(error)
}

/// Returns whether `error`, from a read, is the disk's fault. A missing file and a process that lacks resources are not.
pub(super) fn is_disk_error(error: &io::Error) -> bool {
    !is_process_error(error) && error.kind() != io::ErrorKind::NotFound
}

/// Returns the size of a file in bytes, or `EFBIG` if it exceeds [`MAX_FILE_BYTES`].
fn get_valid_size(metadata: fs::Metadata) -> io::Result<usize> {
    if metadata.len() > MAX_FILE_BYTES { Err(Errno::FBIG.into()) } else { Ok(metadata.len() as usize) }
}

/// Every file is synced when it is written, so all of its pages can be dropped from the page cache.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn evict_pages(file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

fn read_contents(mut file: File) -> io::Result<Payload> {
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(get_valid_size(file.metadata()?)?)?;
    file.read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

/// File systems without a limit on inodes, such as btrfs, report 0 for one count or both. One that has really used its
/// last inode fails every write, which also marks the disk as full.
fn parse_free_inode_count(status: &StatVfs) -> Option<u64> {
    (status.f_files > 0 && status.f_favail > 0).then_some(status.f_favail)
}

fn generate_temporary_name() -> String {
    format!("{TEMPORARY_PREFIX}{:016x}", rand::random::<u64>())
}

fn salvage_pages(size_bytes: usize, read_page: impl Fn(&mut [u8], u64) -> io::Result<()>) -> io::Result<Payload> {
    let mut bytes = vec![0; size_bytes];
    for (index, page) in bytes.chunks_mut(PAGE_BYTES).enumerate() {
        match read_page(page, (index * PAGE_BYTES) as u64) {
            Err(error) if is_file_unreadable(&error) => page.fill(0),
            result => result?,
        }
    }
    Ok(bytes.into())
}

fn open_directory(path: &Path) -> Result<File> {
    duet_io::create_directory(path)?;
    let directory = File::open(path)?;
    directory.try_lock().context("another worker uses the directory")?;
    duet_io::create_directory(&path.join(FORMAT_MARKER))?;
    Ok(directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_deleted_segment_leaves_the_disk_within_30_seconds() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileSystemDisk::open(directory.path(), Digest::default()).unwrap();
        disk.write_file("segment".into(), vec![7; 1 << 20].into()).await.unwrap();
        disk.remove_file("segment".into()).await.unwrap();
        assert_eq!(disk.list_files().unwrap(), [], "the deleted upload is still on the disk");
    }

    #[tokio::test(start_paused = true)]
    async fn a_temporary_file_is_deleted_after_a_time_in_which_the_directory_could_not_be_changed() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileSystemDisk::open(directory.path(), Digest::default()).unwrap();
        for name in ["kept", "temporary"] {
            disk.write_file(name.into(), vec![1; 100].into()).await.unwrap();
        }
        // Unlike a change of permissions, this also fails the operations of root.
        let moved_path = directory.path().join("moved");
        fs::rename(&disk.path, &moved_path).unwrap();
        tokio::spawn(disk.delete_temporary_file("temporary".into()));
        sleep(2 * DELETION_RETRY_DELAY).await;
        fs::write(&disk.path, "").unwrap();
        sleep(2 * DELETION_RETRY_DELAY).await;
        fs::remove_file(&disk.path).unwrap();
        fs::rename(&moved_path, &disk.path).unwrap();
        sleep(2 * DELETION_RETRY_DELAY).await;
        assert_eq!(disk.list_files().unwrap(), [("kept".into(), 100)]);
    }

    #[test]
    fn a_file_system_that_reports_zero_inodes_has_no_inode_limit() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileSystemDisk::open(directory.path(), Digest::default()).unwrap();
        let mut status = rustix::fs::statvfs(directory.path()).unwrap();
        assert_eq!(disk.get_free_inode_count().is_some(), parse_free_inode_count(&status).is_some());
        for (total_count, free_count, expected) in [(0, 0, None), (0, 7, None), (100, 0, None), (100, 7, Some(7))] {
            (status.f_files, status.f_favail) = (total_count, free_count);
            assert_eq!(parse_free_inode_count(&status), expected);
        }
    }

    #[test]
    fn only_a_bad_page_is_replaced_with_zeros() {
        let salvage = |errno: Errno| {
            salvage_pages(2 * PAGE_BYTES + 1, |page, offset| {
                page.fill(1);
                if offset == PAGE_BYTES as u64 { Err(errno.into()) } else { Ok(()) }
            })
        };
        assert_eq!(salvage(Errno::IO).unwrap()[..], [&[1; PAGE_BYTES][..], &[0; PAGE_BYTES], &[1]].concat());
        assert_eq!(salvage(Errno::STALE).unwrap(), salvage(Errno::IO).unwrap());
        assert!(salvage(Errno::NOMEM).is_err());
    }
}
