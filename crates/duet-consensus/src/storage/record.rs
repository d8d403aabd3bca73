//! The format of everything stored: a format version, the content, and the BLAKE3 hash of both.

use std::{
    fs,
    io::{self, Write},
    path::Path,
};

use anyhow::{Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

const FORMAT_VERSION: u8 = 1;
/// A large file is synced in steps, because one sync of all of it would delay the log's syncs.
const SYNC_STEP_BYTES: usize = 4 << 20;

/// Stored data is damaged. Unlike an I/O error or an unknown format version, this makes a member discard its store.
#[derive(Debug, thiserror::Error)]
#[error("corrupt store: {0}")]
pub(crate) struct Corrupt(pub(crate) String);

pub(crate) fn encode(value: &impl BorshSerialize) -> io::Result<Vec<u8>> {
    encode_with(borsh::object_length(value)?, |buffer| value.serialize(buffer))
}

/// Builds a record of about `size_hint_bytes` around what `write_content` appends.
pub(crate) fn encode_with(
    size_hint_bytes: usize,
    write_content: impl FnOnce(&mut Vec<u8>) -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let mut record = Vec::with_capacity(1 + size_hint_bytes + blake3::OUT_LEN);
    record.push(FORMAT_VERSION);
    write_content(&mut record)?;
    let checksum = blake3::hash(&record);
    record.extend_from_slice(checksum.as_bytes());
    Ok(record)
}

pub(crate) fn decode<T: BorshDeserialize>(record: &[u8]) -> Result<T> {
    Ok(borsh::from_slice(verify(record)?)?)
}

/// Returns the content of `record`.
pub(crate) fn verify(record: &[u8]) -> Result<&[u8]> {
    match record.split_last_chunk() {
        Some((hashed @ [version, content @ ..], checksum)) if blake3::hash(hashed).as_bytes() == checksum => {
            ensure!(*version == FORMAT_VERSION, "the format version is {version}, expected {FORMAT_VERSION}");
            Ok(content)
        }
        _ => bail!(Corrupt(format!("a record of {} bytes does not match its checksum", record.len()))),
    }
}

/// Replaces the file at `path`, atomically and durably.
pub(crate) fn write_file(path: &Path, record: &[u8]) -> io::Result<()> {
    duet_io::replace_file(path, &path.with_extension("tmp"), |file| {
        for step in record.chunks(SYNC_STEP_BYTES) {
            file.write_all(step)?;
            if step.len() == SYNC_STEP_BYTES {
                file.sync_data()?;
            }
        }
        Ok(())
    })
}

/// Returns `None` if there is no file at `path`.
pub(crate) fn read_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bit_flip_and_truncation_is_corruption() {
        let record = encode(&"content").unwrap();
        assert_eq!(decode::<String>(&record).unwrap(), "content");
        for index in 0..record.len() {
            assert!(verify(&record[..index]).unwrap_err().is::<Corrupt>());
            for bit in 0..8 {
                let mut damaged = record.clone();
                damaged[index] ^= 1 << bit;
                assert!(verify(&damaged).unwrap_err().is::<Corrupt>());
            }
        }
    }

    #[test]
    fn unknown_format_version_is_not_corruption() {
        let record = [&[2][..], blake3::hash(&[2]).as_bytes()].concat();
        let error = verify(&record).unwrap_err();
        assert!(!error.is::<Corrupt>());
        assert_eq!(error.to_string(), "the format version is 2, expected 1");
    }
}
