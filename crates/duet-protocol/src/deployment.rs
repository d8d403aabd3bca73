//! The public files that the two operators exchange, and the deployment that they define together.

use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::{Catalog, MAX_CATALOG_ROWS, get_default_section_rows};
use duet_model::IndexShape;
use serde::{Deserialize, Serialize};

use crate::record::VerifiedHeaders;
use crate::{
    Digest, Domain, Error, Geometry, IssuerKey, MutableParameters, ParameterOptions, Party, PublicKey, RequestKind,
    hash_value,
};

/// The format version of a [`Profile`].
pub const PROFILE_VERSION: u32 = 1;

/// The bytes of a deployment's ID that are the same in every geometry's ID.
const ID_PREFIX_BYTES: usize = 28;
/// Bounds the ledger's deduplication state to this many lists.
const MAX_STALENESS_LIMIT: u32 = 64;

/// The settings that both operators must choose identically. The deployment ID hashes their first values, and
/// only the [`MutableParameters`] can change later.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The number of rows in the table, reserved rows included.
    pub catalog_rows: u32,
    /// Seeds the slot hash and, unless `initial_model_hash` is set, version 0.
    #[serde(default)]
    pub seed: u64,
    /// No round is sealed with fewer distinct devices.
    pub min_round_size: u32,
    /// No round holds more uploads.
    pub max_round_size: u32,
    /// The number of rounds that an upload may enter, starting with the round of its base version.
    #[serde(default = "Parameters::get_default_staleness")]
    pub max_staleness: u32,
    /// The model hash of an imported version 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_model_hash: Option<Digest>,
    /// The settings of the phones' training rule.
    #[serde(default = "duet_model::Settings::create_with_max_unit")]
    pub learning: duet_model::Settings,
    /// The settings that have a default.
    #[serde(default, skip_serializing_if = "ParameterOptions::is_empty")]
    pub options: ParameterOptions,
}

impl BorshSerialize for Parameters {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            catalog_rows,
            seed,
            min_round_size,
            max_round_size,
            max_staleness,
            initial_model_hash,
            learning,
            options,
        } = self;
        options.write_with_field(*catalog_rows, writer)?;
        BorshSerialize::serialize(
            &(seed, min_round_size, max_round_size, max_staleness, initial_model_hash, learning),
            writer,
        )
    }
}

impl BorshDeserialize for Parameters {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (options, catalog_rows) = ParameterOptions::read_with_field(reader)?;
        let (seed, min_round_size, max_round_size, max_staleness, initial_model_hash, learning) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            catalog_rows,
            seed,
            min_round_size,
            max_round_size,
            max_staleness,
            initial_model_hash,
            learning,
            options,
        })
    }
}

impl Parameters {
    /// Returns the parameters of a deployment whose other settings have their defaults.
    pub fn new(catalog_rows: u32, min_round_size: u32, max_round_size: u32) -> Self {
        Self {
            catalog_rows,
            seed: 0,
            min_round_size,
            max_round_size,
            max_staleness: Self::get_default_staleness(),
            initial_model_hash: None,
            learning: duet_model::Settings::default(),
            options: ParameterOptions::default(),
        }
    }

    /// Returns the default of `max_staleness`.
    pub fn get_default_staleness() -> u32 {
        duet_model::DEFAULT_MAX_STALENESS
    }

    /// Returns an error that names the first unusable or unsafe value.
    pub fn validate(&self) -> Result<(), Error> {
        let fail = |message| Err(Error::Deployment(message));
        if !(1..=self.max_round_size).contains(&self.min_round_size) {
            return fail(format!(
                "min_round_size={} must be between 1 and max_round_size={}",
                self.min_round_size, self.max_round_size
            ));
        }
        if !(1..=MAX_STALENESS_LIMIT).contains(&self.max_staleness) {
            return fail(format!("max_staleness={} must be between 1 and {MAX_STALENESS_LIMIT}", self.max_staleness));
        }
        if let Some(assigned_rows) = self.options.assigned_rows.filter(|&row_count| row_count > self.catalog_rows) {
            return fail(format!("assigned_rows={assigned_rows} must be at most catalog_rows={}", self.catalog_rows));
        }
        self.validate_quality_row().or_else(fail)?;
        self.options.validate_retention(self.max_staleness).or_else(fail)?;
        if let Some(row_count) = self.options.grown_catalog_rows.filter(|row_count| *row_count != self.catalog_rows) {
            return fail(format!("grown_catalog_rows={row_count} can only be set by `duet catalog grow`"));
        }
        if let Err(error) = self.create_catalog(self.get_geometry()) {
            return fail(format!("{}: {error}", self.get_geometry()));
        }
        self.get_geometry().validate_sections().or_else(fail)?;
        self.learning
            .validate(self.max_round_size, self.max_staleness)
            .or_else(|error| fail(format!("learning: {error}")))
    }

    fn validate_quality_row(&self) -> Result<(), String> {
        match self.options.quality_row {
            Some(row) if self.learning.noise.is_some() => {
                Err(format!("quality_row={row} cannot be set in the differential-privacy mode, which has no reports"))
            }
            Some(row) if row >= self.catalog_rows => {
                Err(format!("quality_row={row} must be below catalog_rows={}", self.catalog_rows))
            }
            _ => Ok(()),
        }
    }

    /// Returns which rows have no track in version 0, if these are the first parameters.
    pub fn get_first_assignment(&self) -> duet_model::RowAssignment {
        let assigned_row_count = self.options.assigned_rows.unwrap_or(self.catalog_rows);
        duet_model::RowAssignment { assigned_row_count, quality_row: self.options.quality_row }
    }

    /// Returns the size of the table and its sections.
    pub fn get_geometry(&self) -> Geometry {
        Geometry { row_count: self.catalog_rows, section_rows: self.options.section_rows }
    }

    /// Gives a new deployment the default sections, unless it has chosen some or they would change no key and no shard.
    pub fn set_default_sections(&mut self) {
        let (given, section_rows) = (self.get_geometry(), Some(get_default_section_rows(self.catalog_rows)));
        let default = Geometry { section_rows, ..given };
        if default.get_section_count() > 1 || default.get_shard_rows(0) != given.get_shard_rows(0) {
            self.options.section_rows = given.section_rows.or(section_rows);
        }
    }

    /// Returns the change that grows the catalog to `row_count` rows. Without `section_rows`, the sections keep their size if
    /// that is valid, and otherwise get the default.
    pub fn grow_catalog(&self, row_count: u32, section_rows: Option<u32>) -> MutableParameters {
        let is_valid = |&rows: &u32| {
            let geometry = Geometry { row_count, section_rows: Some(rows) };
            self.create_catalog(geometry).is_ok() && geometry.validate_sections().is_ok()
        };
        let section_rows = section_rows.or(self.options.section_rows.filter(is_valid));
        let mut changed = MutableParameters::from(self);
        changed.options.section_rows = section_rows.or(Some(get_default_section_rows(row_count)));
        changed.options.grown_catalog_rows = Some(row_count);
        changed
    }

    /// See [`Geometry::get_shard_count`].
    pub fn get_shard_count(&self) -> u32 {
        self.get_geometry().get_shard_count()
    }

    /// See [`Geometry::get_shard_rows`].
    pub fn get_shard_rows(&self, shard_index: u32) -> Range<u32> {
        self.get_geometry().get_shard_rows(shard_index)
    }

    fn create_catalog(&self, geometry: Geometry) -> Result<Catalog, duet_dpf::Error> {
        let section_rows = geometry.section_rows.unwrap_or(MAX_CATALOG_ROWS);
        Catalog::with_sections(geometry.row_count, section_rows, hash_value(Domain::SlotSeed, &self.seed).0)
    }
}

/// An operator's long-term public keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorKeys {
    /// Verifies block headers and sealing keys. Only coordinators hold the private key.
    pub identity: PublicKey,
    /// Verifies the storage receipts of workers.
    pub receipt: PublicKey,
    /// The X25519 key from which the operators derive the verify keys of the sparsity check.
    #[serde(with = "hex")]
    pub exchange: [u8; 32],
    /// Commits to the seed of all noise that the operator adds in the differential-privacy mode.
    pub noise_commitment: Digest,
}

/// The one public file that an operator gives to the other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// Always [`PROFILE_VERSION`].
    pub format_version: u32,
    /// The operator's coordinators, as `host:port`.
    pub coordinators: Vec<String>,
    /// The base URLs at which phones and auditors first reach the operator's workers.
    pub endpoints: Vec<String>,
    /// The keys of the issuers whose device tokens this operator accepts.
    pub token_issuers: Vec<IssuerKey>,
    /// The root certificate of the operator's TLS authority.
    pub authority_pem: String,
    /// The operator's public keys.
    pub keys: OperatorKeys,
    /// The operator's choice of the shared settings.
    pub parameters: Parameters,
}

impl Profile {
    /// Returns a profile of the current format that has no addresses, token issuers or authority yet.
    pub fn new(keys: OperatorKeys, parameters: Parameters) -> Self {
        Self {
            format_version: PROFILE_VERSION,
            coordinators: Vec::new(),
            endpoints: Vec::new(),
            token_issuers: Vec::new(),
            authority_pem: String::new(),
            keys,
            parameters,
        }
    }
}

/// Two matching profiles. This is all that a phone or an auditor trusts.
///
/// A value describes the keys and shards of one [`Geometry`]: that of version 0, or the argument of [`Self::with_geometry`].
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "ProfilePair", into = "ProfilePair")]
pub struct Deployment {
    profiles: ProfilePair,
    id: Digest,
    parameters: Parameters,
    catalog: Catalog,
    page_catalog: Catalog,
    pub(crate) verified_headers: VerifiedHeaders,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProfilePair {
    leader: Profile,
    helper: Profile,
}

impl Deployment {
    /// Checks that the two profiles are valid and agree.
    pub fn new(leader: Profile, helper: Profile) -> Result<Self, Error> {
        if let Some(profile) = [&leader, &helper].iter().find(|profile| profile.format_version != PROFILE_VERSION) {
            let message =
                format!("format_version={} is unsupported, expected {PROFILE_VERSION}", profile.format_version);
            return Err(Error::Deployment(message));
        }
        if leader.parameters != helper.parameters {
            return Err(Error::Deployment(format!(
                "the operators chose different parameters: the leader {:?}, the helper {:?}",
                leader.parameters, helper.parameters
            )));
        }
        if leader.keys.identity == helper.keys.identity {
            return Err(Error::Deployment("both profiles have the same identity key".into()));
        }
        leader.parameters.validate()?;
        leader.parameters.get_first_assignment().validate().map_err(Error::Deployment)?;
        let id = hash_value(Domain::Deployment, &(&leader.parameters, &leader.keys, &helper.keys));
        let parameters = leader.parameters.clone();
        Self::from_parts(ProfilePair { leader, helper }, id, parameters, VerifiedHeaders::default())
    }

    /// Returns the same deployment, with the keys and shards of `geometry`.
    pub fn with_geometry(&self, geometry: Geometry) -> Result<Self, Error> {
        if geometry == self.get_geometry() {
            return Ok(self.clone());
        }
        geometry.validate_sections().map_err(Error::Deployment)?;
        let mut parameters = self.parameters.clone();
        (parameters.catalog_rows, parameters.options.section_rows) = (geometry.row_count, geometry.section_rows);
        Self::from_parts(self.profiles.clone(), self.id, parameters, self.verified_headers.clone())
    }

    fn from_parts(
        profiles: ProfilePair,
        id: Digest,
        parameters: Parameters,
        verified_headers: VerifiedHeaders,
    ) -> Result<Self, Error> {
        let catalog = parameters.create_catalog(parameters.get_geometry())?;
        let page_count = IndexShape::new(catalog.row_count()).page_count;
        let page_catalog = parameters.create_catalog(Geometry { row_count: page_count, section_rows: None })?;
        Ok(Self { profiles, id, parameters, catalog, page_catalog, verified_headers })
    }

    /// Returns the hash of the parameters and both operators' keys. Addresses, token issuers and TLS authorities are
    /// not part of it, so they may change.
    pub fn get_id(&self) -> Digest {
        self.id
    }

    /// Returns what a request names in place of the ID: the ID, with the number of rows that were added since version 0
    /// XORed into its last 4 bytes. The catalog only grows, so its row count identifies a geometry.
    pub fn get_geometry_id(&self) -> Digest {
        let added_count = self.parameters.catalog_rows.wrapping_sub(self.get_first_parameters().catalog_rows);
        let (mut id, (_, suffix)) = (self.id, split_id(self.id));
        id.0[ID_PREFIX_BYTES..].copy_from_slice(&(suffix ^ added_count).to_le_bytes());
        id
    }

    /// Returns the row count of the geometry whose [`Self::get_geometry_id`] is `geometry_id`.
    pub(crate) fn decode_row_count(&self, geometry_id: Digest) -> Result<u32, Error> {
        let ((prefix, suffix), (own_prefix, own_suffix)) = (split_id(geometry_id), split_id(self.id));
        let row_count = self.get_first_parameters().catalog_rows.saturating_add(suffix ^ own_suffix);
        match prefix == own_prefix && row_count <= MAX_CATALOG_ROWS {
            true => Ok(row_count),
            false => Err(Error::WrongDeployment { expected: self.id, actual: geometry_id }),
        }
    }

    /// Returns the first values of the shared settings, except that they have this value's geometry.
    pub fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the shared settings that the ID hashes, which are those of version 0.
    pub fn get_first_parameters(&self) -> &Parameters {
        &self.profiles.leader.parameters
    }

    /// Returns the geometry that this value describes.
    pub fn get_geometry(&self) -> Geometry {
        self.parameters.get_geometry()
    }

    /// Returns the geometry of the keys.
    pub fn get_catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Returns the geometry of the key in a request of `kind`: that of the model, or that of the index's pages.
    pub fn get_key_catalog(&self, kind: RequestKind) -> &Catalog {
        if kind == RequestKind::PageFetch { &self.page_catalog } else { &self.catalog }
    }

    /// Returns a token issuer that both operators trust. Whoever holds its key can invent devices.
    pub fn find_shared_issuer(&self) -> Option<&IssuerKey> {
        self.profiles.leader.token_issuers.iter().find(|key| self.profiles.helper.token_issuers.contains(key))
    }

    /// Returns the profile of `party`.
    pub fn get_profile(&self, party: Party) -> &Profile {
        match party {
            Party::Leader => &self.profiles.leader,
            Party::Helper => &self.profiles.helper,
        }
    }

    /// Returns the profile of the operator that is not `party`.
    pub fn get_peer_profile(&self, party: Party) -> &Profile {
        match party {
            Party::Leader => &self.profiles.helper,
            Party::Helper => &self.profiles.leader,
        }
    }
}

fn split_id(id: Digest) -> ([u8; ID_PREFIX_BYTES], u32) {
    (id.truncate(), u32::from_le_bytes(*id.0.last_chunk().expect("an ID has 32 bytes")))
}

impl TryFrom<ProfilePair> for Deployment {
    type Error = Error;

    fn try_from(profiles: ProfilePair) -> Result<Self, Error> {
        Self::new(profiles.leader, profiles.helper)
    }
}

impl From<Deployment> for ProfilePair {
    fn from(deployment: Deployment) -> Self {
        deployment.profiles
    }
}
