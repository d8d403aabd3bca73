//! What the two operators change together: rows, through operator updates, and parameters.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::Row;
use duet_model::{Rescaling, Rule, Settings, accepts_seed};
use serde::{Deserialize, Serialize};

use crate::{Digest, Domain, Error, ParameterOptions, Parameters, UploadId, Version, VersionRecord, hash_value};

/// The first byte of an encoded [`UpdatePart`] without a rescaling, of one with it, of one that removes tracks, and
/// of one that replaces a shard with removed tracks.
const PART_FORMAT_VERSION: u8 = 1;
const RESCALED_PART_FORMAT_VERSION: u8 = 2;
const REMOVAL_PART_FORMAT_VERSION: u8 = 3;
const REPLACEMENT_PART_FORMAT_VERSION: u8 = 4;

/// What a version's record says about the operators' own changes. It has the default value until they make one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct OperatorChanges {
    /// The number of restores and parameter changes up to this version. Each has a round of its own, without uploads.
    pub change_count: u64,
    /// The parameters in force from this version on, if they have ever been changed.
    pub parameters: Option<MutableParameters>,
    /// The hash of the reversal that this version's round applied. It is the preceding record's `next_reversal`.
    pub reversal: Option<Digest>,
    /// The hash of the restore that this version's round applied, after any reversal.
    pub restore: Option<Digest>,
    /// The hash of the reversal that the next round must apply.
    pub next_reversal: Option<Digest>,
}

impl OperatorChanges {
    /// Returns whether this is the default value, which a record's encodings omit.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl VersionRecord {
    /// Returns the hashes of the round's operator updates, in the order in which they were applied.
    pub fn list_update_hashes(&self) -> impl Iterator<Item = Digest> + use<> {
        let catalog_update = self.find_catalog_update().map(|catalog| catalog.last_update);
        [self.changes.reversal, self.changes.restore, catalog_update].into_iter().flatten()
    }

    /// Returns whether the round applied exactly `updates`.
    pub fn lists_updates(&self, updates: &[OperatorUpdate]) -> bool {
        self.list_update_hashes().eq(updates.iter().map(OperatorUpdate::compute_hash))
    }
}

/// The [`Parameters`] that the operators can change together while a deployment runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MutableParameters {
    /// See [`Parameters::min_round_size`].
    pub min_round_size: u32,
    /// See [`Parameters::max_round_size`].
    pub max_round_size: u32,
    /// See [`Settings::rounds_per_epoch`].
    pub rounds_per_epoch: u32,
    /// See [`Settings::rating_mean`].
    pub rating_mean: f64,
    /// See [`Settings::rating_deviation`].
    pub rating_deviation: f64,
    /// See [`Settings::rule`].
    pub rule: Rule,
    /// The settings that have a default.
    #[serde(default, skip_serializing_if = "ParameterOptions::is_empty")]
    pub options: ParameterOptions,
}

impl BorshSerialize for MutableParameters {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { min_round_size, max_round_size, rounds_per_epoch, rating_mean, rating_deviation, rule, options } =
            self;
        options.write_with_field(*min_round_size, writer)?;
        BorshSerialize::serialize(&(max_round_size, rounds_per_epoch, rating_mean, rating_deviation, rule), writer)
    }
}

impl BorshDeserialize for MutableParameters {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (options, min_round_size) = ParameterOptions::read_with_field(reader)?;
        let (max_round_size, rounds_per_epoch, rating_mean, rating_deviation, rule) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { min_round_size, max_round_size, rounds_per_epoch, rating_mean, rating_deviation, rule, options })
    }
}

// Neither encoding can represent NaN.
impl Eq for MutableParameters {}

impl Hash for MutableParameters {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.min_round_size, self.max_round_size, self.rounds_per_epoch).hash(state);
    }
}

impl From<&Parameters> for MutableParameters {
    fn from(parameters: &Parameters) -> Self {
        let Parameters { min_round_size, max_round_size, options, .. } = *parameters;
        let Settings { rounds_per_epoch, rating_mean, rating_deviation, rule, .. } = parameters.learning;
        Self { min_round_size, max_round_size, rounds_per_epoch, rating_mean, rating_deviation, rule, options }
    }
}

impl std::fmt::Display for MutableParameters {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { min_round_size, max_round_size, rounds_per_epoch, rating_mean, rating_deviation, rule, options } =
            self;
        write!(
            formatter,
            "min_round_size={min_round_size}, max_round_size={max_round_size}, rounds_per_epoch={rounds_per_epoch}, \
             rating_mean={rating_mean}, rating_deviation={rating_deviation}, rule={rule}{options}"
        )
    }
}

impl Parameters {
    /// Returns an error unless a deployment with these first parameters can change to `changed`.
    pub fn validate_changes(&self, changed: MutableParameters) -> Result<(), Error> {
        let (expected, actual) = (self.learning.rounds_per_epoch, changed.rounds_per_epoch);
        if self.learning.noise.is_some() && actual != expected {
            return Err(Error::Deployment(format!(
                "rounds_per_epoch={actual} must stay {expected} in the differential-privacy mode, which decodes rows with it"
            )));
        }
        let (expected, actual) = (self.learning.rule, changed.rule);
        if self.learning.noise.is_some() && (actual == Rule::Ranking) != (expected == Rule::Ranking) {
            return Err(Error::Deployment(format!(
                "rule={actual} must stay {expected} in the differential-privacy mode, whose budget the phones have spent on it"
            )));
        }
        self.apply_changes(Some(changed)).validate()
    }

    /// Returns these parameters with the values in `changed`, if there are any.
    pub fn apply_changes(&self, changed: Option<MutableParameters>) -> Self {
        let MutableParameters {
            min_round_size,
            max_round_size,
            rounds_per_epoch,
            rating_mean,
            rating_deviation,
            rule,
            options,
        } = changed.unwrap_or_else(|| self.into());
        let learning = Settings { rounds_per_epoch, rating_mean, rating_deviation, rule, ..self.learning.clone() };
        let catalog_rows = options.grown_catalog_rows.unwrap_or(self.catalog_rows);
        Self { catalog_rows, min_round_size, max_round_size, learning, options, ..self.clone() }
    }
}

/// Why an operator update exists. No two updates of a deployment have the same origin.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum UpdateOrigin {
    /// The plausibility guard marked rows in this version. The update's values are added to the rows.
    Reversal(Version),
    /// The administrators approved a restore, after this many co-signed changes. The update's values replace the rows.
    Restore(u64),
    /// The leader added or removed tracks, after this many catalog updates. Each value is a seed, and is added to its row
    /// if that is unused.
    Catalog(u64),
}

/// A public change to some rows, which both operators apply in one round.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct OperatorUpdate {
    /// Decides how the parts are applied.
    pub origin: UpdateOrigin,
    /// The BLAKE3 hash of the encoded [`UpdatePart`] of each shard that has one, by the shard's index.
    pub parts: BTreeMap<u32, Digest>,
}

impl OperatorUpdate {
    /// Returns the hash under which a record lists the update.
    pub fn compute_hash(&self) -> Digest {
        hash_value(Domain::OperatorUpdate, self)
    }

    /// Returns the first half of the hash, which names the update among uploads.
    pub fn compute_id(&self) -> UploadId {
        UploadId(self.compute_hash().truncate())
    }
}

/// The rows of an operator update that lie in one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UpdatePart {
    /// Each row's index in the catalog, and its values.
    pub rows: Vec<(u32, Row)>,
    /// If a restore has it, the rows keep their counts, and the values are rescaled to those.
    pub rescaling: Option<Rescaling>,
    /// The ascending indices of the rows that the part marks as removed. Such a part has no rescaling.
    pub removed_rows: Vec<u32>,
}

impl UpdatePart {
    /// Returns the bytes that workers store. The indices must be ascending.
    pub fn encode(&self) -> Vec<u8> {
        match self.rescaling {
            _ if !self.removed_rows.is_empty() => match self.rows.is_empty() {
                true => borsh::to_vec(&(REMOVAL_PART_FORMAT_VERSION, &self.removed_rows)),
                false => borsh::to_vec(&(REPLACEMENT_PART_FORMAT_VERSION, &self.rows, &self.removed_rows)),
            },
            None => borsh::to_vec(&(PART_FORMAT_VERSION, &self.rows)),
            Some(rescaling) => borsh::to_vec(&(RESCALED_PART_FORMAT_VERSION, rescaling, &self.rows)),
        }
        .expect("a part has a Borsh encoding")
    }

    /// Decodes the part of the shard that holds `shard_rows`.
    pub fn decode(bytes: &[u8], shard_rows: Range<u32>) -> Result<Self, Error> {
        let fail = |message| Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
        let part = match bytes {
            [PART_FORMAT_VERSION, fields @ ..] => Self { rows: borsh::from_slice(fields)?, ..Self::default() },
            [RESCALED_PART_FORMAT_VERSION, fields @ ..] => {
                let (rescaling, rows) = borsh::from_slice(fields)?;
                Self { rows, rescaling: Some(rescaling), ..Self::default() }
            }
            [REMOVAL_PART_FORMAT_VERSION, fields @ ..] => {
                Self { removed_rows: borsh::from_slice(fields)?, ..Self::default() }
            }
            [REPLACEMENT_PART_FORMAT_VERSION, fields @ ..] => {
                let (rows, removed_rows) = borsh::from_slice(fields)?;
                Self { rows, rescaling: None, removed_rows }
            }
            _ => {
                return fail(format!(
                    "an operator update has no format version from 1 to {REPLACEMENT_PART_FORMAT_VERSION}"
                ));
            }
        };
        let are_valid = |indices: &[u32]| {
            indices.is_sorted_by(|left, right| left < right) && indices.iter().all(|index| shard_rows.contains(index))
        };
        if !are_valid(&Vec::from_iter(part.rows.iter().map(|row| row.0))) || !are_valid(&part.removed_rows) {
            return fail(format!("the rows of an operator update must be ascending and in {shard_rows:?}"));
        }
        Ok(part)
    }

    /// Applies the part to `rows`, of which the first has the index `first_index`. Returns what was added to each row.
    pub fn apply_to(mut self, origin: UpdateOrigin, first_index: u32, rows: &mut [Row]) -> Vec<(u32, Row)> {
        if let UpdateOrigin::Catalog(_) = origin {
            self.rows.retain(|(index, _)| accepts_seed(&rows[(*index - first_index) as usize]));
        }
        for (index, values) in &mut self.rows {
            let row = &mut rows[(*index - first_index) as usize];
            let new_row = match (origin, self.rescaling) {
                (UpdateOrigin::Reversal(_) | UpdateOrigin::Catalog(_), _) => {
                    std::array::from_fn(|lane| row[lane].wrapping_add(values[lane]))
                }
                (UpdateOrigin::Restore(_), None) => *values,
                (UpdateOrigin::Restore(_), Some(rescaling)) => rescaling.rescale_row(values, row),
            };
            *values = std::array::from_fn(|lane| new_row[lane].wrapping_sub(row[lane]));
            *row = new_row;
        }
        self.rows
    }
}
