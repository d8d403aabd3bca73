//! All of a worker's file I/O.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use duet_protocol::{Digest, Payload};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::recycling::{SPARE_LIFETIME, SpareFile, SpareFiles};

/// The name of the directory that holds the blobs of one deployment starts with this. The number is the format version.
const DIRECTORY_PREFIX: &str = "blobs-v1-";
/// Starts the name of every file that is deleted when the directory is opened.
pub(super) const TEMPORARY_PREFIX: &str = ".tmp";
/// Each operation occupies a thread, and a disk that hangs must not take all of the runtime's.
const MAX_OPERATIONS: usize = 64;
const DELETION_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The kernel fails a read of a whole page if one of its sectors is bad.
const PAGE_BYTES: usize = 4096;

/// A flat directory of files.
pub trait Disk: Send + Sync {
    /// Returns the name and the size in bytes of each file. It is called once, before the worker starts.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;
    /// Returns the number of bytes that can still be written.
    fn get_free_bytes(&self) -> u64;
    /// Replaces the file `name` atomically, and resolves once it would survive a loss of power.
    fn write_file(&self, name: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>>;
    /// Returns the contents of the file `name`.
    fn read_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>>;
    /// Returns the contents of the file `name` as the device has them, and not as a cache does.
    fn read_uncached_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.read_file(name)
    }
    /// Returns the contents of the file `name`, with zeros for the parts that the device cannot read.
    fn salvage_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.read_file(name)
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
    spare_files: Arc<Mutex<SpareFiles>>,
}

impl FileSystemDisk {
    pub(crate) fn open(data_directory: &Path, deployment_id: Digest) -> Result<Self> {
        let path = data_directory.join(format!("{DIRECTORY_PREFIX}{deployment_id}"));
        let directory = open_directory(&path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path, directory, operations: Arc::new(Semaphore::new(MAX_OPERATIONS)), spare_files: Arc::default() })
    }

    fn run_operation<T: Send + 'static>(
        &self,
        name: String,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        run_operation(self.path.join(name), self.operations.clone(), operation).boxed()
    }

    fn get_unallocated_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.directory).map_or(0, |status| status.f_bavail * status.f_frsize)
    }

    /// Deletes `file` at the end of its lifetime, unless a write has taken it by then.
    fn schedule_expiry(&self, file: SpareFile) {
        let (spare_files, deletion) = (self.spare_files.clone(), self.delete_temporary_file(file.name.clone()));
        tokio::spawn(async move {
            sleep(SPARE_LIFETIME).await;
            if spare_files.lock().remove_file(&file) {
                deletion.await;
            }
        });
    }

    /// Tries until the file `name` is gone. It may hold deleted uploads, and nothing else refers to it.
    fn delete_temporary_file(&self, name: String) -> impl Future<Output = ()> + use<> {
        let (path, operations) = (self.path.join(name), self.operations.clone());
        async move {
            // A read-only file system refuses even the deletion of a file that does not exist.
            let delete_if_present = |path: &Path| fs::symlink_metadata(path).and_then(|_| fs::remove_file(path));
            let delete = || run_operation(path.clone(), operations.clone(), delete_if_present);
            while delete().await.is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
                sleep(DELETION_RETRY_DELAY).await;
            }
        }
    }
}

impl Disk for FileSystemDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let describe = |entry: fs::DirEntry| Ok((entry.file_name().to_string_lossy().into(), entry.metadata()?.len()));
        fs::read_dir(&self.path)?.map(|entry| entry.and_then(describe)).collect()
    }

    fn get_free_bytes(&self) -> u64 {
        self.get_unallocated_bytes() + self.spare_files.lock().get_total_bytes()
    }

    fn write_file(&self, name: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>> {
        async move {
            let (start_time, spare_name) = (Instant::now(), self.spare_files.lock().take_nearest(bytes.len() as u64));
            // Two hedged calls can write the same blob at once.
            let staging_name = spare_name.unwrap_or_else(generate_temporary_name);
            let staging_path = self.path.join(&staging_name);
            let write = move |path: &Path| duet_io::replace_file(path, &staging_path, |file| file.write_all(&bytes));
            let result = self.run_operation(name, write).await;
            match result {
                Ok(()) => self.spare_files.lock().record_sync(start_time),
                Err(_) => _ = tokio::spawn(self.delete_temporary_file(staging_name)),
            }
            result
        }
        .boxed()
    }

    fn read_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.run_operation(name, |path| fs::read(path).map(Payload::from))
    }

    fn read_uncached_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.run_operation(name, |path| {
            let (mut file, mut bytes) = (File::open(path)?, Vec::new());
            // The file was synced, so all of its pages can be dropped.
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
            file.read_to_end(&mut bytes)?;
            Ok(bytes.into())
        })
    }

    fn salvage_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.run_operation(name, |path| {
            let file = File::open(path)?;
            salvage_pages(file.metadata()?.len() as usize, |page, offset| file.read_exact_at(page, offset))
        })
    }

    fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        async move {
            let rename = |path: &Path| {
                let metadata = fs::metadata(path)?;
                let file = SpareFile { size_bytes: metadata.len(), name: generate_temporary_name() };
                fs::rename(path, path.with_file_name(&file.name)).map(|()| (file, metadata.nlink()))
            };
            let ((file, link_count), free_bytes) =
                (self.run_operation(name, rename).await?, self.get_unallocated_bytes());
            // Another link to the file may be a backup.
            if link_count > 1 || !self.spare_files.lock().offer_file(&file, free_bytes) {
                let result = self.run_operation(file.name.clone(), |path| fs::remove_file(path)).await;
                return result.inspect_err(|_| _ = tokio::spawn(self.delete_temporary_file(file.name)));
            }
            self.schedule_expiry(file);
            Ok(())
        }
        .boxed()
    }
}

async fn run_operation<T: Send + 'static>(
    path: PathBuf,
    operations: Arc<Semaphore>,
    operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let permit = operations.acquire_owned().await;
    tokio::task::spawn_blocking(move || (operation(&path), permit).0).await?
}

/// Returns whether `error` means a bad sector, or a block that fails the file system's checksum.
pub(super) fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

/// Returns whether `error`, from a read, is the disk's fault. A missing file and a process that lacks resources are not.
pub(super) fn is_disk_error(error: &io::Error) -> bool {
    let lacks_descriptors = matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE));
    !lacks_descriptors && !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::OutOfMemory)
}

fn generate_temporary_name() -> String {
    format!("{TEMPORARY_PREFIX}{:016x}", rand::random::<u64>())
}

fn salvage_pages(size_bytes: usize, read_page: impl Fn(&mut [u8], u64) -> io::Result<()>) -> io::Result<Payload> {
    let mut bytes = vec![0; size_bytes];
    for (index, page) in bytes.chunks_mut(PAGE_BYTES).enumerate() {
        match read_page(page, (index * PAGE_BYTES) as u64) {
            Err(error) if is_media_error(&error) => page.fill(0),
            result => result?,
        }
    }
    Ok(bytes.into())
}

fn open_directory(path: &Path) -> Result<File> {
    duet_io::create_directory(path)?;
    let directory = File::open(path)?;
    directory.try_lock().context("another worker uses the directory")?;
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(TEMPORARY_PREFIX) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_removed_file_is_overwritten_by_a_later_write_or_expires() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileSystemDisk::open(directory.path(), Digest::default()).unwrap();
        let write_file = async |name: &str, size_bytes: usize| {
            let bytes = Payload::from(vec![size_bytes as u8; size_bytes]);
            disk.write_file(name.into(), bytes.clone()).await.unwrap();
            assert_eq!(disk.read_file(name.into()).await.unwrap(), bytes);
            File::open(disk.path.join(name)).unwrap()
        };
        let (reused, _expired) = (write_file("reused", 9000).await, write_file("expired", 90_000).await);
        write_file("linked", 5000).await;
        fs::hard_link(disk.path.join("linked"), directory.path().join("backup")).unwrap();
        for name in ["reused", "expired", "linked"] {
            disk.remove_file(name.into()).await.unwrap();
        }
        sleep(SPARE_LIFETIME / 2).await;
        // Only the first write's sync makes the removals durable.
        write_file("first", 9000).await;
        write_file("second", 5000).await;
        assert_eq!((reused.metadata().unwrap().len(), disk.list_files().unwrap().len()), (5000, 3));
        sleep(SPARE_LIFETIME).await;
        assert_eq!(disk.list_files().unwrap().len(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn spare_files_are_deleted_after_a_time_in_which_the_directory_could_not_be_changed() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileSystemDisk::open(directory.path(), Digest::default()).unwrap();
        let write_file = async |name: &str| disk.write_file(name.into(), vec![1; 100].into()).await;
        for name in ["taken", "expired"] {
            write_file(name).await.unwrap();
        }
        for name in ["taken", "expired"] {
            disk.remove_file(name.into()).await.unwrap();
        }
        sleep(SPARE_LIFETIME / 2).await;
        write_file("kept").await.unwrap();
        // Unlike a change of permissions, this also fails the operations of root.
        let moved_path = directory.path().join("moved");
        fs::rename(&disk.path, &moved_path).unwrap();
        fs::write(&disk.path, "").unwrap();
        write_file("failed").await.unwrap_err();
        sleep(SPARE_LIFETIME).await;
        fs::remove_file(&disk.path).unwrap();
        fs::rename(&moved_path, &disk.path).unwrap();
        sleep(2 * DELETION_RETRY_DELAY).await;
        assert_eq!(disk.list_files().unwrap(), [("kept".into(), 100)]);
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
        assert!(salvage(Errno::NOMEM).is_err());
    }
}

#[cfg(test)]
mod known_issues {
    use super::*;

    #[tokio::test(start_paused = true)]
    #[ignore = "known issue"]
    #[should_panic(expected = "the deleted upload is still on the disk")]
    async fn a_deleted_segment_leaves_the_disk_within_30_seconds() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileSystemDisk::open(directory.path(), Digest::default()).unwrap();
        disk.write_file("segment".into(), vec![7; 1 << 20].into()).await.unwrap();
        disk.remove_file("segment".into()).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        let sizes = disk.list_files().unwrap().into_iter().map(|(_, size_bytes)| size_bytes);
        assert_eq!(sizes.sum::<u64>(), 0, "the deleted upload is still on the disk");
    }
}
