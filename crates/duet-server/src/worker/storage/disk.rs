//! All of a worker's file I/O.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use duet_protocol::{Digest, Payload};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::Semaphore;

/// The name of the directory that holds the blobs of one deployment starts with this. The number is the format version.
const DIRECTORY_PREFIX: &str = "blobs-v1-";
/// Starts the name of every file that is deleted when the directory is opened.
pub(super) const TEMPORARY_PREFIX: &str = ".tmp";
/// Each operation occupies a thread, and a disk that hangs must not take all of the runtime's.
const MAX_OPERATIONS: usize = 64;

/// A flat directory of files.
pub(crate) trait Disk: Send + Sync {
    /// Returns the name and the size in bytes of each file. It is called once, before the worker starts.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;
    /// Returns the number of bytes that can still be written.
    fn get_free_bytes(&self) -> u64;
    /// Replaces the file `name` atomically, and resolves once it would survive a loss of power.
    fn write_file(&self, name: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>>;
    /// Returns the contents of the file `name`.
    fn read_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>>;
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

    fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation(name, |path| fs::remove_file(path))
    }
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
