//! Has the workers compute the shards of the next version, and tells when all are stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_ledger::{BlobId, Chain, Manifest};
use duet_protocol::{Digest, Version};

use super::membership::Membership;
use super::storage::Storage;
use crate::Task;

/// The least time between two attempts at one shard.
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Build {
    version: Version,
    /// The number of attempts at each shard, and the time of the last.
    attempts: BTreeMap<u32, (u32, Duration)>,
}

impl Build {
    /// Orders every shard that is neither stored nor in progress. A shard is the same whichever plan or worker produced
    /// it, so a failure never invalidates a finished one.
    pub(super) fn start_tasks(&mut self, now: Duration, chain: &Chain, storage: &Storage, membership: &mut Membership) {
        let version = chain.get_next_version();
        if self.version != version {
            *self = Self { version, attempts: BTreeMap::new() };
        }
        let get_index = |blob| if let BlobId::Shard { index, .. } = blob { Some(index) } else { None };
        let stored: BTreeSet<u32> = storage.list_shards(version).filter_map(get_index).collect();
        let in_progress = membership.list_tasks();
        let base_manifest = chain.get_latest_version().and_then(|latest| chain.get_manifest(latest.record.version));
        for index in 0..chain.get_deployment().get_parameters().get_shard_count() {
            let task = Task::Build {
                version,
                index,
                base_hash: base_manifest.map(|manifest| manifest.shards[index as usize]),
            };
            let previous = self.attempts.get(&index).copied();
            if stored.contains(&index)
                || in_progress.contains(&task)
                || previous.is_some_and(|(_, time)| now < time + RETRY_DELAY)
            {
                continue;
            }
            let attempt = previous.map_or(0, |(attempt_count, _)| attempt_count);
            let Some(owner) = membership.directory.get_shard_owner(index, attempt).map(|member| member.id) else {
                return;
            };
            self.attempts.insert(index, (attempt + 1, now));
            membership.workers.entry(owner).and_modify(|worker| worker.start_task(task));
        }
    }
}

/// Returns the manifest of the next version if its shards and its list all have `copy_count` copies. Two different
/// results for one shard yield `None`: the operator stops rather than publish a doubtful model.
pub(super) fn find_stored_manifest(
    chain: &Chain,
    storage: &Storage,
    membership: &Membership,
    copy_count: usize,
) -> Option<Manifest> {
    let version = chain.get_next_version();
    let is_stored = |blob: &BlobId| storage.count_copies(blob, membership) >= copy_count;
    if let Some(round) = version.get_source_round()
        && !is_stored(&BlobId::List { round, hash: chain.get_sealed_round(round)?.summary.hash })
    {
        return None;
    }
    let get_hash = |(expected_index, blob): (u32, BlobId)| match blob {
        BlobId::Shard { index, hash, .. } if index == expected_index && is_stored(&blob) => Some(hash),
        _ => None,
    };
    let shards: Vec<Digest> = (0..).zip(storage.list_shards(version)).map(get_hash).collect::<Option<_>>()?;
    (shards.len() == chain.get_deployment().get_parameters().get_shard_count() as usize)
        .then(|| Manifest::from_shards(shards))
}
