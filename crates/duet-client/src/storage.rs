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
/// All methods may block.
pub trait Storage: Send + 'static {
    /// Returns the stored bytes, which must be durable, or `None` if nothing was ever stored.
    fn load(&mut self) -> io::Result<Option<Bytes>>;

    /// Replaces the stored bytes durably. After an error or a crash, `load` returns either the old or the new bytes.
    fn store(&mut self, bytes: Bytes) -> io::Result<()>;

    /// Returns the bytes of the last [`Storage::store_sent_count`], or `None` if there are none.
    fn load_sent_count(&mut self) -> io::Result<Option<Bytes>> {
        Ok(None)
    }

    /// Replaces a second value of 32 bytes, which the phone writes before and after each fetch and upload of a session. It
    /// must outlast the process, but need not outlast a power loss. The duration must not depend on the first value.
    ///
    /// The default stores nothing, so that the requests of a killed process do not count against `max_sent_bytes`.
    fn store_sent_count(&mut self, _bytes: Bytes) -> io::Result<()> {
        Ok(())
    }

    /// Returns the bytes of the last [`Storage::store_cache`], or `None` if there are none. The phone ignores an error.
    fn load_cache(&mut self) -> io::Result<Option<Bytes>> {
        Ok(None)
    }

    /// Atomically replaces a third value of up to 2 MB, the cache of the home screen. It names rated rows too.
    ///
    /// The default stores nothing, so that a reopened phone needs a refresh.
    fn store_cache(&mut self, _bytes: Bytes) -> io::Result<()> {
        Ok(())
    }
}

/// Storage that lasts as long as any of its clones. It is for simulations and tests.
#[derive(Clone, Default)]
pub struct MemoryStorage {
    /// The bytes without their trailing zeros, and their whole length. A simulator cannot hold the padding of every phone.
    state: Arc<Mutex<Option<(Bytes, usize)>>>,
    sent_count: Arc<Mutex<Option<Bytes>>>,
    cache: Arc<Mutex<Option<Bytes>>>,
}

impl Storage for MemoryStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        Ok(self.state.lock().clone().map(|(prefix, length)| {
            let mut bytes = vec![0; length];
            bytes[..prefix.len()].copy_from_slice(&prefix);
            bytes.into()
        }))
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        const ZEROS: [u8; 256] = [0; _];
        let zero_count = bytes.rchunks_exact(ZEROS.len()).take_while(|chunk| *chunk == ZEROS).count() * ZEROS.len();
        *self.state.lock() = Some((Bytes::copy_from_slice(&bytes[..bytes.len() - zero_count]), bytes.len()));
        Ok(())
    }

    fn load_sent_count(&mut self) -> io::Result<Option<Bytes>> {
        Ok(self.sent_count.lock().clone())
    }

    fn store_sent_count(&mut self, bytes: Bytes) -> io::Result<()> {
        *self.sent_count.lock() = Some(bytes);
        Ok(())
    }

    fn load_cache(&mut self) -> io::Result<Option<Bytes>> {
        Ok(self.cache.lock().clone())
    }

    fn store_cache(&mut self, bytes: Bytes) -> io::Result<()> {
        *self.cache.lock() = Some(bytes);
        Ok(())
    }
}

/// Storage in a directory: the files `state`, `sent-count` and `cache` each hold their bytes followed by their BLAKE3 hash.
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
            let lock_file = open_private_file(&directory.join("lock"))?;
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

    fn get_sent_count_path(&self) -> PathBuf {
        self.directory.join("sent-count")
    }

    fn get_cache_path(&self) -> PathBuf {
        self.directory.join("cache")
    }

    fn read_state(&mut self) -> io::Result<Option<Bytes>> {
        self.sync_rename()?;
        read_checked_file(&self.get_state_path())
    }

    fn write_state(&mut self, bytes: &[u8]) -> io::Result<()> {
        let result = write_checked_file(&self.get_state_path(), bytes);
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

    fn load_sent_count(&mut self) -> io::Result<Option<Bytes>> {
        read_checked_file(&self.get_sent_count_path())
    }

    /// One write in place needs no free space, and a kill cannot divide it.
    fn store_sent_count(&mut self, bytes: Bytes) -> io::Result<()> {
        let contents = [&bytes[..], &hash_bytes(&bytes).0].concat();
        let mut file = open_private_file(&self.get_sent_count_path())?;
        file.write_all(&contents)?;
        file.set_len(contents.len() as u64)
    }

    fn load_cache(&mut self) -> io::Result<Option<Bytes>> {
        read_checked_file(&self.get_cache_path())
    }

    fn store_cache(&mut self, bytes: Bytes) -> io::Result<()> {
        write_checked_file(&self.get_cache_path(), &bytes).map_err(|error| add_path(&self.get_cache_path(), error))
    }
}

fn write_checked_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let write = |file: &mut File| file.write_all(bytes).and_then(|()| file.write_all(&hash_bytes(bytes).0));
    duet_io::replace_file(path, &path.with_extension("tmp"), write)
}

fn read_checked_file(path: &Path) -> io::Result<Option<Bytes>> {
    let contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => Bytes::from(result?),
    };
    match contents.split_last_chunk() {
        Some((bytes, checksum)) if hash_bytes(bytes) == Digest(*checksum) => Ok(Some(contents.slice_ref(bytes))),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch")),
    }
}

fn open_private_file(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.write(true).create(true).truncate(false).open(path)
}

fn add_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
