//! The files of all versions of one shard on this worker, and which is the base of which. It does no I/O.
//!
//! A deleted blob whose file is still a base stays as a *retired* file. Its dependents are rebased once that is worth their
//! writes, and the file is removed when it has none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use duet_ledger::BlobId;

use crate::worker::storage::delta::{DeltaHeader, MAX_READ_CHAIN_LENGTH};

/// A read applies deltas of at most this many times the shard's rows, and a new version is otherwise stored whole. That
/// allows 33 models that each change a tenth of the rows.
const MAX_CHAIN_ROW_RATIO: u64 = 5;
/// The same for the number of files. Replacing a whole file by a delta can lengthen the chains of its dependents.
const MAX_CHAIN_LENGTH: usize = MAX_READ_CHAIN_LENGTH / 4;
/// A retired delta is merged with its dependents once they have one part in this many of its size. Retired deltas thus take
/// at most a third more than merged ones, and a change is rewritten a logarithmic number of times.
const MERGE_RATIO: u64 = 4;

/// Whether the blobs are serving shards, and their index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FamilyKey(bool, u32);

impl FamilyKey {
    /// Returns `None` for a blob that is always stored whole.
    pub(super) fn from_blob(id: BlobId) -> Option<Self> {
        match id {
            BlobId::Shard { index, .. } => Some(Self(false, index)),
            BlobId::ServingShard { index, .. } => Some(Self(true, index)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Encoding {
    /// The file's header has not been read since the start or since a failed operation, so any file may be its base.
    Unknown,
    Whole,
    Delta(DeltaHeader),
}

impl Encoding {
    /// Returns the encoding of the file of `id` that starts with `bytes`.
    pub(super) fn parse(id: BlobId, bytes: &[u8]) -> Self {
        DeltaHeader::parse(id, bytes).map_or(Self::Whole, Self::Delta)
    }

    fn get_header(self) -> Option<DeltaHeader> {
        if let Self::Delta(header) = self { Some(header) } else { None }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ShardFile {
    pub(super) encoding: Encoding,
    pub(super) size_bytes: u64,
    pub(super) is_retired: bool,
}

#[derive(Default)]
pub(super) struct Family {
    pub(super) files: BTreeMap<BlobId, ShardFile>,
    pub(super) total_bytes: u64,
    /// Counts the writes and removals, so that a reader can tell a concurrent change from damage.
    pub(super) change_count: u64,
    /// Held during a write or a removal. Reads do not take it, so that one which hangs delays nothing else.
    pub(super) write_lock: Arc<tokio::sync::Mutex<()>>,
    /// Held from the search for a base to the write, so that versions which arrive together find each other.
    pub(super) search_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Family {
    /// Records that the file of `id` is now `file`, or is absent.
    pub(super) fn set_file(&mut self, id: BlobId, file: Option<ShardFile>) {
        self.total_bytes -= self.files.remove(&id).map_or(0, |file| file.size_bytes);
        self.total_bytes += file.map_or(0, |file| file.size_bytes);
        self.files.extend(file.map(|file| (id, file)));
        self.change_count += 1;
    }

    pub(super) fn set_encoding(&mut self, id: BlobId, encoding: Encoding) {
        self.files.entry(id).and_modify(|file| file.encoding = encoding);
        self.change_count += u64::from(encoding == Encoding::Unknown);
    }

    /// Returns whether the blob `id` may be stored as a delta with `header`: its chain ends in a whole file, has no cycle
    /// and is within the limits.
    pub(super) fn accepts_delta(&self, id: BlobId, header: DeltaHeader) -> bool {
        let chain = Vec::from_iter(self.list_chain(header.base));
        let headers = chain.iter().filter_map(|(_, file)| file.encoding.get_header()).chain([header]);
        let changed_count: u64 = headers.map(|header| u64::from(header.changed_count)).sum();
        chain.last().is_some_and(|(_, file)| file.encoding == Encoding::Whole)
            && chain.iter().all(|(other, _)| *other != id)
            && chain.len() < MAX_CHAIN_LENGTH
            && changed_count <= MAX_CHAIN_ROW_RATIO * u64::from(header.row_count)
    }

    /// Returns a retired file that no live one needs. A file is returned only after its dependents have been removed.
    pub(super) fn find_unused_file(&self) -> Option<BlobId> {
        let mut needed = BTreeSet::new();
        for (id, _) in self.files.iter().filter(|(_, file)| !file.is_retired) {
            needed.extend(self.list_chain(*id).map(|(id, _)| id));
        }
        let unused = self.files.iter().filter(|(id, _)| !needed.contains(id));
        let id = *unused.max_by_key(|(id, _)| self.list_chain(**id).count())?.0;
        needed.iter().all(|id| self.files[id].encoding != Encoding::Unknown).then_some(id)
    }

    /// Returns each live file that should be rebased, with its new base.
    pub(super) fn list_merges(&self) -> Vec<(BlobId, BlobId)> {
        let find_merge = |(&id, file): (&BlobId, &ShardFile)| {
            let (mut merged_bytes, mut new_base) = (file.size_bytes, None);
            for (_, base) in self.list_chain(id).skip(1) {
                let is_due = base.is_retired && base.size_bytes <= MERGE_RATIO * merged_bytes;
                let Some(header) = base.encoding.get_header().filter(|_| is_due) else { break };
                (merged_bytes, new_base) = (merged_bytes + base.size_bytes, Some(header.base));
            }
            Some((id, new_base?))
        };
        self.files.iter().filter(|(_, file)| !file.is_retired).filter_map(find_merge).collect()
    }

    /// Returns the files whose headers must be read.
    pub(super) fn list_unknown_files(&self) -> Vec<BlobId> {
        self.files.iter().filter(|(_, file)| file.encoding == Encoding::Unknown).map(|(id, _)| *id).collect()
    }

    /// Returns the file of `id` and its bases, as far as they are known. Damaged headers can form a cycle.
    fn list_chain(&self, id: BlobId) -> impl Iterator<Item = (BlobId, ShardFile)> {
        let get_file = |id| Some((id, *self.files.get(&id)?));
        std::iter::successors(get_file(id), move |(_, file)| get_file(file.encoding.get_header()?.base))
            .take(self.files.len())
    }
}
