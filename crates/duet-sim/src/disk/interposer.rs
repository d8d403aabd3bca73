//! The simulator's end of `interposer.c`: the library's file, the nodes' environment, and the requests.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use duet_local::{NodeId, TemporaryDirectory};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/interposer.so"));
const LIBRARY_FILE: &str = "interposer.so";
/// A descriptor that a starting node inherited would hold another node's file lock beyond that node's death.
#[cfg(target_os = "linux")]
const RECEIVE_FLAGS: RecvFlags = RecvFlags::CMSG_CLOEXEC;
#[cfg(not(target_os = "linux"))]
const RECEIVE_FLAGS: RecvFlags = RecvFlags::empty();

/// Holds the library and the sockets. The cluster's directory may forbid execution, or be too long for a socket's path.
pub(super) struct Interposer {
    directory: TemporaryDirectory,
}

/// An operation that a node is about to make, and for which it waits.
pub(super) struct Request {
    /// A duplicate of the node's descriptor.
    pub file: File,
    pub operation: Operation,
    connection: UnixStream,
}

pub(super) enum Operation {
    /// Overwrites, appends or truncates these bytes.
    Write(Range<u64>),
    Sync,
}

impl Interposer {
    pub fn install() -> Result<Self> {
        let directory = TemporaryDirectory::create()?;
        fs::write(directory.path().join(LIBRARY_FILE), LIBRARY).context("cannot write the library for disk faults")?;
        Ok(Self { directory })
    }

    pub fn get_socket_path(&self, node: NodeId) -> PathBuf {
        self.directory.path().join(node.to_string())
    }

    /// Returns the variables that load the library into `node`. It follows any library that is already preloaded, so it
    /// sees only the calls that would reach the kernel.
    pub fn build_environment(&self, node: NodeId, data_directory: &Path) -> Result<Vec<(&'static str, OsString)>> {
        let mut libraries = std::env::var_os("LD_PRELOAD").unwrap_or_default();
        libraries.push(":");
        libraries.push(self.directory.path().join(LIBRARY_FILE));
        Ok(vec![
            ("LD_PRELOAD", libraries),
            ("DUET_DISK_SOCKET", self.get_socket_path(node).into()),
            ("DUET_DISK_DIRECTORY", data_directory.canonicalize()?.into()),
        ])
    }
}

impl Request {
    /// Returns `None` if the connection is closed without a request.
    pub fn receive(connection: UnixStream) -> Result<Option<Self>> {
        let mut fields = [0u64; 3];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(bytemuck::bytes_of_mut(&mut fields))];
        if retry_on_intr(|| recvmsg(&connection, buffers, &mut control, RECEIVE_FLAGS))?.bytes == 0 {
            return Ok(None);
        }
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        // The kernel drops a descriptor that the receiver has no room for.
        let file = descriptor.ok_or(Errno::MFILE)?.into();
        let operation = match fields {
            [0, offset, length] => Operation::Write(offset..offset.saturating_add(length)),
            [1, ..] => Operation::Sync,
            [operation, ..] => bail!("the disk operation {operation} is unknown"),
        };
        Ok(Some(Self { file, operation, connection }))
    }

    /// Lets the operation proceed, or fails it with `error`.
    pub fn answer(mut self, error: Option<Errno>) {
        // The node may have been killed meanwhile.
        let _ = self.connection.write_all(&[error.map_or(0, |error| error.raw_os_error() as u8)]);
    }
}
