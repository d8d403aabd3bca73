//! Where a phone keeps its state.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use duet_protocol::{Digest, hash_bytes};
use parking_lot::Mutex;

/// Holds one byte string. It contains the device's private key and names rated rows, so it must stay on the device.
///
/// Both methods may block.
pub trait Storage: Send + 'static {
    /// Returns the stored bytes, which must be durable, or `None` if nothing was ever stored.
    fn load(&mut self) -> io::Result<Option<Bytes>>;

    /// Replaces the stored bytes durably. After an error or a crash, `load` returns either the old or the new bytes.
    fn store(&mut self, bytes: Bytes) -> io::Result<()>;
}

/// Storage that lasts as long as any of its clones. It is for simulations and tests.
#[derive(Clone, Default)]
pub struct MemoryStorage(Arc<Mutex<Option<Bytes>>>);

impl Storage for MemoryStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        Ok(self.0.lock().clone())
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        *self.0.lock() = Some(bytes);
        Ok(())
    }
}

/// Storage in a directory: the file `state` holds the bytes followed by their BLAKE3 hash.
#[derive(Debug)]
pub struct FileStorage {
    directory: PathBuf,
    /// False while a `store`, of this process or an earlier one, may have ended between its rename and its sync.
    is_synced: bool,
    /// Two phones on one directory would overwrite each other's outbox.
    lock_file: File,
    /// The process that took the lock.
    process_id: u32,
}

impl FileStorage {
    /// Creates `directory` if necessary, and locks it until this value is dropped.
    pub fn open(directory: impl AsRef<Path>) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        let lock_directory = || {
            duet_io::create_directory(&directory)?;
            let lock_file = create_private_file(&directory.join("lock"))?;
            // The standard library's lock is unsupported on Android.
            fs4::FileExt::try_lock(&lock_file).map_err(|error| match error {
                fs4::TryLockError::WouldBlock => io::Error::new(io::ErrorKind::WouldBlock, "in use by another phone"),
                fs4::TryLockError::Error(error) => error,
            })?;
            Ok(lock_file)
        };
        Ok(Self {
            lock_file: lock_directory().map_err(|error| add_path(&directory, error))?,
            process_id: std::process::id(),
            directory,
            is_synced: false,
        })
    }

    fn get_state_path(&self) -> PathBuf {
        self.directory.join("state")
    }

    fn read_state(&mut self) -> io::Result<Option<Bytes>> {
        self.sync_rename()?;
        let contents = match fs::read(self.get_state_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => Bytes::from(result?),
        };
        match contents.split_last_chunk() {
            Some((bytes, checksum)) if hash_bytes(bytes) == Digest(*checksum) => Ok(Some(contents.slice_ref(bytes))),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch")),
        }
    }

    fn write_state(&mut self, bytes: &[u8]) -> io::Result<()> {
        let write = |file: &mut File| file.write_all(bytes).and_then(|()| file.write_all(&hash_bytes(bytes).0));
        let result = duet_io::replace_file(&self.get_state_path(), &self.directory.join("state.tmp"), write);
        self.is_synced = result.is_ok();
        result
    }

    fn sync_rename(&mut self) -> io::Result<()> {
        if !self.is_synced {
            duet_io::sync_directory(&self.directory)?;
            self.is_synced = true;
        }
        Ok(())
    }
}

impl Drop for FileStorage {
    /// A forked child shares the lock. Closing the file thus does not release it, and unlocking it in the child would.
    fn drop(&mut self) {
        if self.process_id == std::process::id() {
            let _ = fs4::FileExt::unlock(&self.lock_file);
        }
    }
}

impl Storage for FileStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        self.read_state().map_err(|error| add_path(&self.get_state_path(), error))
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        self.write_state(&bytes).map_err(|error| add_path(&self.get_state_path(), error))
    }
}

fn create_private_file(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.write(true).create(true).truncate(true).open(path)
}

fn add_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
