//! The record file of one load machine.

use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use duet_config::files::check_format_version;
use duet_protocol::Digest;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::compact::CompactHistory;
use crate::load::Shard;

/// The first value in a record file. A [`LoadRecord`] follows it in a gzip stream. Both are in the postcard format.
const RECORD_FORMAT_VERSION: u32 = 2;

/// What one load machine saw.
#[derive(Serialize, Deserialize)]
pub(super) struct LoadRecord {
    pub deployment_id: Digest,
    pub seed: u64,
    pub shard: Shard,
    /// The user and system time of the process while its sessions ran.
    pub cpu_seconds: f64,
    /// The duration of the sessions, times the number of cores.
    pub core_seconds: f64,
    /// Its times are Unix times.
    pub history: CompactHistory,
}

impl LoadRecord {
    pub fn encode(&self) -> Result<Vec<u8>> {
        let mut encoder = GzEncoder::new(postcard::to_vec(&RECORD_FORMAT_VERSION)?, Compression::default());
        encoder.write_all(&postcard::to_vec(self)?)?;
        Ok(encoder.finish()?)
    }

    /// Reads the records of all shards of one run, in the order of the shards.
    pub fn read_all(paths: &[PathBuf], deployment_id: Digest, seed: u64) -> Result<Vec<Self>> {
        let read = |path: &PathBuf| {
            Self::read(path, deployment_id, seed).with_context(|| format!("cannot use the record {}", path.display()))
        };
        let mut records: Vec<_> = paths.iter().map(read).try_collect()?;
        records.sort_by_key(|record| record.shard);
        let count = records.len() as u32;
        let list_shards = || records.iter().map(|record| record.shard);
        ensure!(
            list_shards().eq((0..count).map(|index| Shard { index, count })),
            "expected one record for each shard, but the records are those of the shards {}",
            list_shards().map(|Shard { index, count }| format!("{index}/{count}")).join(", ")
        );
        Ok(records)
    }

    fn read(path: &Path, deployment_id: Digest, seed: u64) -> Result<Self> {
        let bytes = fs::read(path)?;
        ensure!(!bytes.is_empty(), "it is empty: its `duet load` is still running, was killed or failed to start");
        let (format_version, compressed) = postcard::take_from_bytes(&bytes)?;
        check_format_version(format_version, RECORD_FORMAT_VERSION)?;
        let record = Self::decompress(compressed).context("it is truncated or corrupt")?;
        ensure!(record.deployment_id == deployment_id, "it is from the deployment {}", record.deployment_id);
        ensure!(record.seed == seed, "it has seed={}, but the scenario has seed={seed}", record.seed);
        Ok(record)
    }

    fn decompress(compressed: &[u8]) -> Result<Self> {
        let mut bytes = Vec::new();
        GzDecoder::new(compressed).read_to_end(&mut bytes)?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}
