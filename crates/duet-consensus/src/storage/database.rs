//! The redb database. It is read once, when it is opened; after that it is only written.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{ErrorKind, Read},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use redb::{
    Builder, Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, backends::InMemoryBackend,
};

use super::record::{self, Corrupt};
use crate::types::{Encoded, Entry, Identity, LogId, Vote};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
const IDENTITY_KEY: &str = "identity";
const VOTE_KEY: &str = "vote";
const COMMITTED_KEY: &str = "committed";
const PURGED_KEY: &str = "purged";

/// The cache only has to hold the tree's branch pages and one transaction's writes.
const CACHE_BYTES: usize = 32 << 20;

/// The format version in each of the file's two commit slots.
pub(super) const VERSION_OFFSETS: [usize; 2] = [64, 192];

/// Everything in the database except the identity.
#[derive(Default)]
pub(super) struct Contents {
    pub(super) vote: Option<Vote>,
    pub(super) committed: Option<LogId>,
    pub(super) purged: Option<LogId>,
    pub(super) entries: BTreeMap<u64, Entry>,
}

pub(super) enum Write {
    Identity(Identity),
    Vote(Vote),
    Committed(Option<LogId>),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
}

pub(super) fn create(path: &Path, writes: Vec<Write>) -> Result<()> {
    let database = Database::create(path)?;
    commit(&database, writes)?;
    Ok(database.close()?)
}

pub(super) fn open(path: &Path) -> Result<(Database, Identity, Contents)> {
    let database = configure_database().open(path).map_err(classify_error);
    if database.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(redb::Error::UpgradeRequired(_)))) {
        // redb reads the versions before it verifies their checksums. A file of an older format has two equal ones.
        let mut header = [0; VERSION_OFFSETS[1] + 1];
        File::open(path)?.read_exact(&mut header)?;
        let [first, second] = VERSION_OFFSETS.map(|offset| header[offset]);
        ensure!(first == second, Corrupt(format!("the commit slots have the format versions {first} and {second}")));
    }
    read_contents(database?)
}

/// Reads a copy in memory, because redb repairs a file that was not closed when it opens it.
pub(super) fn read(path: &Path) -> Result<Contents> {
    let (bytes, copy) = (fs::read(path)?, InMemoryBackend::new());
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, &bytes)?;
    Ok(read_contents(configure_database().create_with_backend(copy)?)?.2)
}

fn configure_database() -> Builder {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

fn read_contents(database: Database) -> Result<(Database, Identity, Contents)> {
    let transaction = database.begin_read().map_err(classify_error)?;
    let metadata = transaction.open_table(METADATA).map_err(classify_error)?;
    let identity = read_metadata(&metadata, IDENTITY_KEY)?.context(Corrupt("the identity is missing".to_owned()))?;
    let mut contents = Contents {
        vote: read_metadata(&metadata, VOTE_KEY)?.map(|Encoded(vote)| vote),
        committed: read_metadata(&metadata, COMMITTED_KEY)?.and_then(|Encoded(log_id)| log_id),
        purged: read_metadata(&metadata, PURGED_KEY)?.map(|Encoded(log_id)| log_id),
        entries: BTreeMap::new(),
    };
    let first_index = contents.purged.map_or(0, |purged| purged.index + 1);
    let entries = transaction.open_table(ENTRIES).map_err(classify_error)?;
    for (index, row) in (first_index..).zip(entries.iter().map_err(classify_error)?) {
        let Encoded::<Entry>(entry) = record::decode(row.map_err(classify_error)?.1.value())?;
        ensure!(entry.log_id.index == index, Corrupt(format!("log entry {index} is missing")));
        contents.entries.insert(index, entry);
    }
    Ok((database, identity, contents))
}

/// Makes `writes` durable, in order and in one transaction.
pub(super) fn commit(database: &Database, writes: Vec<Write>) -> Result<()> {
    let transaction = database.begin_write()?;
    let mut entries = transaction.open_table(ENTRIES)?;
    let mut metadata = transaction.open_table(METADATA)?;
    let mut set_metadata = |key, record: Vec<u8>| metadata.insert(key, record.as_slice()).map(drop);
    for write in writes {
        match write {
            Write::Identity(identity) => set_metadata(IDENTITY_KEY, record::encode(&identity)?)?,
            Write::Vote(vote) => set_metadata(VOTE_KEY, record::encode(&Encoded(vote))?)?,
            Write::Committed(log_id) => set_metadata(COMMITTED_KEY, record::encode(&Encoded(log_id))?)?,
            Write::Append(appended) => {
                for entry in appended {
                    entries.insert(entry.log_id.index, record::encode(&Encoded(entry))?.as_slice())?;
                }
            }
            Write::Truncate(first_index) => entries.retain_in(first_index.., |_, _| false)?,
            Write::Purge(log_id) => {
                set_metadata(PURGED_KEY, record::encode(&Encoded(log_id))?)?;
                entries.retain_in(..=log_id.index, |_, _| false)?;
            }
        }
    }
    drop((entries, metadata));
    Ok(transaction.commit()?)
}

fn read_metadata<T: BorshDeserialize>(
    table: &impl ReadableTable<&'static str, &'static [u8]>,
    key: &str,
) -> Result<Option<T>> {
    table.get(key).map_err(classify_error)?.map(|record| record::decode(record.value())).transpose()
}

/// Tells damage to the file from an older file format, and from a failure of the environment such as a full disk.
fn classify_error(error: impl Into<redb::Error>) -> anyhow::Error {
    let error = error.into();
    let is_damage = match &error {
        redb::Error::Io(error) => {
            matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        redb::Error::Corrupted(_) | redb::Error::TableDoesNotExist(_) => true,
        _ => false,
    };
    if is_damage { Corrupt(error.to_string()).into() } else { error.into() }
}
