//! The records of the listings' file, which are also those of a copy between coordinators.

use duet_protocol::{DeviceId, LastListing, Round, UploadId, hash_bytes};

use crate::api::Listing;

/// The key, the upload's prefix, the round, the count and the CRC-32 of these, as little-endian integers.
pub(super) const RECORD_BYTES: usize = 8 + 8 + 4 + 4 + 4;
/// The key, the round, the count and the start of their BLAKE3 hash.
pub(super) const V1_RECORD_BYTES: usize = 8 + 4 + 4 + 4;

const UNKNOWN_PREFIX: u64 = 0;
/// The subject had several uploads in the round.
const AMBIGUOUS_PREFIX: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Record {
    Entry(Entry),
    /// The preceding records have every listing before this round. It is encoded with a count of 0, and the round as the key.
    Coverage(Round),
}

/// The last listed upload of one subject.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Entry {
    /// The first 8 bytes of a [`DeviceId`]. Among 40 million devices, two share one with a probability of 4e-5.
    pub(super) key: u64,
    upload_prefix: u64,
    /// At a round a second it saturates after 136 years.
    pub(super) round: u32,
    /// At least 1.
    pub(super) upload_count: u32,
}

impl Record {
    pub(super) fn encode(self) -> [u8; RECORD_BYTES] {
        let Entry { key, upload_prefix, round, upload_count } = match self {
            Self::Entry(entry) => entry,
            Self::Coverage(end) => Entry { key: end.0, upload_prefix: UNKNOWN_PREFIX, round: 0, upload_count: 0 },
        };
        let mut bytes = [0; RECORD_BYTES];
        bytes[..8].copy_from_slice(&key.to_le_bytes());
        bytes[8..16].copy_from_slice(&upload_prefix.to_le_bytes());
        bytes[16..20].copy_from_slice(&round.to_le_bytes());
        bytes[20..24].copy_from_slice(&upload_count.to_le_bytes());
        let checksum = crc32fast::hash(&bytes[..24]);
        bytes[24..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Returns `None` if `bytes` are damaged.
    pub(super) fn decode(bytes: &[u8; RECORD_BYTES]) -> Option<Self> {
        let (fields, checksum) = bytes.split_last_chunk()?;
        let entry = Entry {
            key: u64::from_le_bytes(*fields.first_chunk()?),
            upload_prefix: u64::from_le_bytes(*fields[8..].first_chunk()?),
            round: u32::from_le_bytes(*fields[16..].first_chunk()?),
            upload_count: u32::from_le_bytes(*fields[20..].first_chunk()?),
        };
        let record = if entry.upload_count == 0 { Self::Coverage(Round(entry.key)) } else { Self::Entry(entry) };
        (crc32fast::hash(fields) == u32::from_le_bytes(*checksum)).then_some(record)
    }

    /// Does the same as [`Self::decode`] for a record of release 0.5.0.
    pub(super) fn decode_v1(bytes: &[u8; V1_RECORD_BYTES]) -> Option<Self> {
        let (fields, checksum) = bytes.split_first_chunk()?;
        let value = u128::from_le_bytes(*fields);
        let (key, round, upload_count) = (value as u64, (value >> 64) as u32, (value >> 96) as u32);
        (hash_bytes(fields).0.starts_with(checksum) && upload_count > 0).then_some(Self::Entry(Entry {
            key,
            upload_prefix: UNKNOWN_PREFIX,
            round,
            upload_count,
        }))
    }
}

impl Entry {
    /// Returns the entry of a subject whose only upload is `upload_id`.
    pub(super) fn new(device: DeviceId, upload_id: UploadId, round: Round) -> Self {
        let round = round.0.try_into().unwrap_or(u32::MAX);
        Self { key: read_prefix(device.0), upload_prefix: read_prefix(upload_id.0), round, upload_count: 1 }
    }

    /// Combines two entries with the same key. Neither the order nor a repetition changes the result.
    pub(super) fn merge(self, other: Self) -> Self {
        let order = |entry: &Self| (entry.round, entry.upload_prefix);
        let (earlier, later) = if order(&self) <= order(&other) { (self, other) } else { (other, self) };
        let is_ambiguous =
            earlier.round == later.round && ![UNKNOWN_PREFIX, later.upload_prefix].contains(&earlier.upload_prefix);
        Self {
            upload_prefix: if is_ambiguous { AMBIGUOUS_PREFIX } else { later.upload_prefix },
            upload_count: self.upload_count.max(other.upload_count),
            ..later
        }
    }

    pub(super) fn get_round(self) -> Round {
        Round(self.round.into())
    }

    pub(super) fn to_listing(self) -> Listing {
        let is_known = ![UNKNOWN_PREFIX, AMBIGUOUS_PREFIX].contains(&self.upload_prefix);
        Listing {
            last: LastListing { round: self.get_round(), upload_count: self.upload_count },
            upload_prefix: is_known.then_some(self.upload_prefix.to_le_bytes()),
        }
    }
}

pub(super) fn read_prefix(id: [u8; 16]) -> u64 {
    u128::from_le_bytes(id) as u64
}
