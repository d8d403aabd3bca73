//! All of a worker's file I/O.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use duet_protocol::{Digest, Payload};
use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::io::Errno;
use tokio::sync::Semaphore;

/// The name of the directory that holds the blobs of one deployment starts with this. The number is the format version.
const DIRECTORY_PREFIX: &str = "blobs-v1-";
/// Starts the name of every file that is deleted when the directory is opened.
pub(super) const TEMPORARY_PREFIX: &str = ".tmp";
/// Each operation occupies a thread, and a disk that hangs must not take all of the runtime's.
const MAX_OPERATIONS: usize = 64;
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
}

impl FileSystemDisk {
    pub(crate) fn open(data_directory: &Path, deployment_id: Digest) -> Result<Self> {
        let path = data_directory.join(format!("{DIRECTORY_PREFIX}{deployment_id}"));
        let directory = open_directory(&path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path, directory, operations: Arc::new(Semaphore::new(MAX_OPERATIONS)) })
    }

    fn run_operation<T: Send + 'static>(
        &self,
        name: String,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'_, io::Result<T>> {
        let path = self.path.join(name);
        async move {
            let permit = self.operations.clone().acquire_owned().await;
            tokio::task::spawn_blocking(move || (operation(&path), permit).0).await?
        }
        .boxed()
    }
}

impl Disk for FileSystemDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let describe = |entry: fs::DirEntry| Ok((entry.file_name().to_string_lossy().into(), entry.metadata()?.len()));
        fs::read_dir(&self.path)?.map(|entry| entry.and_then(describe)).collect()
    }

    fn get_free_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.directory).map_or(0, |status| status.f_bavail * status.f_frsize)
    }

    fn write_file(&self, name: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation(name, move |path| {
            // Two hedged calls can write the same blob at once.
            let staging_path = path.with_file_name(format!("{TEMPORARY_PREFIX}{:016x}", rand::random::<u64>()));
            duet_io::replace_file(path, &staging_path, |file| file.write_all(&bytes))
        })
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
        self.run_operation(name, |path| fs::remove_file(path))
    }
}

/// Returns whether `error` means a bad sector, or a block that fails the file system's checksum.
pub(super) fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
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
