//! The TOML file that configures one operator.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use duet_model::{DEFAULT_MIN_ROUND_SIZE, DEFAULT_UNIT, MAX_UNIT};
use duet_protocol::{IssuerKey, MutableParameters, Parameters, Party, PublicKey};
use http::Uri;
use http::uri::Authority;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::party::PartyName;
use crate::token_issuer::parse_issuer_key;
use crate::{PolicySettings, files};

/// The format version of a new [`Config`]. An omitted `parameters.learning.unit` is [`DEFAULT_UNIT`] in it, and
/// the catalog has the default sections.
pub const CONFIG_VERSION: u32 = 3;
/// The format version in which a catalog without `section_rows` has one section.
const ONE_SECTION_CONFIG_VERSION: u32 = 2;
/// The format version in which an omitted unit is also [`MAX_UNIT`]. Nothing else differs.
const MAX_UNIT_CONFIG_VERSION: u32 = 1;
/// The supported sizes of a Raft group. An even size survives no more failures than the odd size below it.
pub const COORDINATOR_COUNTS: RangeInclusive<usize> = 1..=15;

/// With fewer copies, the loss of one disk needs the other operator.
const SAFE_COPY_COUNT: usize = 2;
/// The smallest Raft group that survives the loss of a member.
const SAFE_COORDINATOR_COUNT: usize = 3;

/// Everything that the nodes of one operator share. It holds no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// From 1 to [`CONFIG_VERSION`].
    pub format_version: u32,
    /// Which of the two operators this is.
    #[serde(with = "PartyName")]
    pub party: Party,
    /// The advertised addresses of the coordinators, as `host:port`.
    pub coordinators: Vec<String>,
    /// The base URLs at which phones and auditors first reach the workers.
    pub endpoints: Vec<String>,
    /// The keys whose device tokens this operator accepts.
    #[serde(deserialize_with = "deserialize_token_issuers")]
    pub token_issuers: Vec<IssuerKey>,
    /// Accepts rounds below the safe minimum size, a single copy of each file, fewer than 3 coordinators and a token
    /// issuer that both operators share.
    ///
    /// This lets a cluster run with a few phones and processes. It is off because small rounds expose single
    /// listeners and single nodes do not survive a failure. Turn it on for development only. See
    /// `journal/operator-setup.md`.
    #[serde(default)]
    pub allow_unsafe_settings: bool,
    /// The settings that both operators must choose identically.
    pub parameters: Parameters,
    /// The settings that this operator chooses alone.
    #[serde(default)]
    pub policy: PolicySettings,
    /// Where the other files are.
    #[serde(default)]
    pub paths: Paths,
}

/// The `[paths]` table. A relative path starts at the directory of the configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Paths {
    /// The directory of the private keys.
    pub key_directory: PathBuf,
    /// The public file that this operator gives to the other.
    pub profile: PathBuf,
    /// The public file that joins both profiles.
    pub deployment: PathBuf,
}

impl Default for Paths {
    fn default() -> Self {
        Self { key_directory: "keys".into(), profile: "profile.json".into(), deployment: "deployment.json".into() }
    }
}

impl Config {
    /// Parses and validates the text of a configuration file.
    pub fn parse(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
            parameters: Option<SharedTable>,
        }
        #[derive(Deserialize)]
        struct SharedTable {
            learning: Option<toml::Table>,
        }
        // The version is checked first, so that a newer file is not reported as one with unknown keys.
        let Header { format_version, parameters } = toml::from_str(text)?;
        ensure!(
            (MAX_UNIT_CONFIG_VERSION..=CONFIG_VERSION).contains(&format_version),
            "format_version={format_version} is unsupported, expected {MAX_UNIT_CONFIG_VERSION} to {CONFIG_VERSION}"
        );
        let mut config: Self = toml::from_str(text)?;
        let has_unit = parameters.and_then(|table| table.learning).is_some_and(|table| table.contains_key("unit"));
        if format_version > MAX_UNIT_CONFIG_VERSION && !has_unit {
            config.parameters.learning.unit = DEFAULT_UNIT;
        }
        if format_version > ONE_SECTION_CONFIG_VERSION {
            config.parameters.set_default_sections();
        }
        config.validate()?;
        Ok(config)
    }

    /// Validates the configuration and replaces the file at `path` with it.
    pub fn save(&self, path: &Path) -> Result<()> {
        self.validate()?;
        // The serialized settings omit `MAX_UNIT` and a single section, so the file needs a version with those defaults.
        let mut with_sections = self.parameters.clone();
        with_sections.set_default_sections();
        let format_version = match self.parameters.learning.unit {
            MAX_UNIT => MAX_UNIT_CONFIG_VERSION,
            _ if with_sections != self.parameters => ONE_SECTION_CONFIG_VERSION,
            _ => CONFIG_VERSION,
        };
        files::write_public(path, &toml::to_string_pretty(&Self { format_version, ..self.clone() })?)
    }

    /// Returns an error unless this operator may approve `changed`.
    pub fn check_changed_parameters(&self, changed: MutableParameters) -> Result<()> {
        self.parameters.validate_changes(changed)?;
        Self { parameters: self.parameters.apply_changes(Some(changed)), ..self.clone() }.validate()
    }

    /// Returns the hosts of `endpoints`, without repetitions.
    pub(crate) fn list_endpoint_hosts(&self) -> Result<Vec<String>> {
        let mut hosts = self.endpoints.iter().map(|url| parse_endpoint_host(url)).collect::<Result<Vec<_>>>()?;
        hosts.sort();
        hosts.dedup();
        Ok(hosts)
    }

    fn validate(&self) -> Result<()> {
        for (key, count) in [("endpoints", self.endpoints.len()), ("token_issuers", self.token_issuers.len())] {
            ensure!(count > 0, "{key} is empty, expected at least one entry");
        }
        let count = self.coordinators.len();
        ensure!(
            COORDINATOR_COUNTS.contains(&count),
            "coordinators has {count} entries, expected {COORDINATOR_COUNTS:?}"
        );
        let mut addresses = HashSet::new();
        for address in &self.coordinators {
            split_address(address).context("coordinators")?;
            ensure!(addresses.insert(address), "coordinators lists {address:?} twice");
        }
        self.list_endpoint_hosts().context("endpoints")?;
        self.parameters.validate().context("parameters")?;
        self.policy.validate(&self.parameters)?;
        if self.allow_unsafe_settings { Ok(()) } else { self.check_safety() }
    }

    fn check_safety(&self) -> Result<()> {
        for (name, value, minimum) in [
            ("parameters.min_round_size", self.parameters.min_round_size as usize, DEFAULT_MIN_ROUND_SIZE as usize),
            ("policy.copy_count", self.policy.copy_count, SAFE_COPY_COUNT),
            ("the number of coordinators", self.coordinators.len(), SAFE_COORDINATOR_COUNT),
        ] {
            ensure!(
                value >= minimum,
                "{name} is {value}, and less than {minimum} is unsafe; for development, set allow_unsafe_settings = true"
            );
        }
        Ok(())
    }
}

/// Splits a `host:port` address. An IPv6 host keeps its brackets.
pub fn split_address(address: &str) -> Result<(String, u16)> {
    let split = |authority: Authority| Some((authority.host().to_owned(), authority.port_u16()?));
    let is_valid = |(host, port): &(String, u16)| !host.is_empty() && *port > 0 && address == format!("{host}:{port}");
    let parts = address.parse().ok().and_then(split).filter(is_valid);
    parts.with_context(|| format!("{address:?} is not an address of the form host:port"))
}

/// Returns the host of a worker's base URL.
pub fn parse_endpoint_host(url: &str) -> Result<String> {
    let is_base_url = |uri: &Uri| uri.authority().is_some_and(|authority| url == format!("https://{authority}"));
    let uri = url.parse().ok().filter(is_base_url);
    let host = uri.as_ref().and_then(Uri::host);
    let host = host.with_context(|| format!("{url:?} is not a URL of the form https://host or https://host:port"))?;
    Ok(host.trim_matches(['[', ']']).to_owned())
}

/// Parses the hex form of an Ed25519 public key.
pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    text.parse().ok().with_context(|| {
        let (digit_count, length) = (text.chars().filter(char::is_ascii_hexdigit).count(), text.chars().count());
        format!("expected an Ed25519 public key as 64 hex digits, but found {length} characters with {digit_count} hex digits")
    })
}

fn deserialize_token_issuers<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IssuerKey>, D::Error> {
    let parse = |(index, text): (usize, &String)| {
        parse_issuer_key(text).map_err(|error| de::Error::custom(format!("token_issuers[{index}]: {error}")))
    };
    Vec::deserialize(deserializer)?.iter().enumerate().map(parse).collect()
}

#[cfg(test)]
pub(crate) mod tests {
    use proptest::prelude::*;

    use super::*;

    pub(crate) const LEADER: &str = r#"
format_version = 1
party = "leader"
coordinators = ["a.example:7400", "b.example:7400", "[::1]:7400"]
endpoints = ["https://duet.example", "https://[::1]:7443"]
token_issuers = ["d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"]
[parameters]
catalog_rows = 1000
min_round_size = 20000
max_round_size = 30000
[policy]
"#;

    #[test]
    fn only_a_new_file_gives_a_large_catalog_sections() {
        let directory = tempfile::tempdir().unwrap();
        for (format_version, has_sections) in [(2, false), (3, true)] {
            let text = LEADER.replace("format_version = 1", &format!("format_version = {format_version}"));
            let config = Config::parse(&text.replace("catalog_rows = 1000", "catalog_rows = 30000000")).unwrap();
            assert_eq!(config.parameters.get_geometry().get_section_count() > 1, has_sections);
            let path = directory.path().join("duet.toml");
            config.save(&path).unwrap();
            assert_eq!(Config::parse(&files::read_text(&path).unwrap()).unwrap().parameters, config.parameters);
        }
    }

    #[test]
    fn errors_name_the_key() {
        for (old, new, expected) in [
            ("format_version = 1", "format_version = 4\nfuture_key = 1", "format_version=4"),
            ("party", "parti", "unknown field `parti`"),
            ("\"leader\"", "\"follower\"", "unknown variant `follower`"),
            ("a.example:7400", "a.example", "coordinators: \"a.example\""),
            ("a.example", "b.example", "coordinators lists \"b.example:7400\" twice"),
            ("\"a.example:7400\", ", "", "the number of coordinators is 2"),
            ("\"a.example:7400\", \"b.example:7400\", ", "", "the number of coordinators is 1"),
            ("https://duet", "http://duet", "endpoints: \"http://duet.example\""),
            ("duet.example", "duet.example/v1", "endpoints: "),
            ("d75a", "", "token_issuers[0]: expected an Ed25519 public key as 64 hex digits, but found 60 characters"),
            ("d75a", "0x5a", "found 64 characters with 63 hex digits"),
            ("511a\"", "511a\",\n\"REPLACE_WITH_THE_KEY\"", "token_issuers[1]: expected an Ed25519 public key"),
            ("catalog_rows = 1000", "catalog_rows = 0", "catalog_rows=0"),
            ("catalog_rows = 1000", "catalog_rows = 1000\nrows = 1", "unknown field `rows`"),
            ("[policy]", "initial_model_hash = \"12ab\"\n[policy]", "expected 64 hex digits"),
            ("min_round_size = 20000", "min_round_size = 2", "parameters.min_round_size is 2"),
            ("[policy]", "[policy]\ncopy_count = 1", "policy.copy_count is 1"),
            ("[policy]", "[policy]\ncopies = 2", "unknown field `copies`"),
            ("[policy]", "[policy]\nround_size = 0", "policy.round_size=0"),
            ("[policy]", "[policy]\nretained_models = 1", "policy.retained_models=1"),
            ("[policy]", "[policy]\nretained_lists = 16", "policy.retained_lists=16"),
            ("[policy]", "[parameters.options]\nretained_models = 1", "retained_models=1 must be at least 2"),
            ("[policy]", "[parameters.options]\nretained_lists = 16", "retained_lists=16 must be at least 17"),
            ("[policy]", "[paths]\nkeys = \"k\"", "unknown field `keys`"),
        ] {
            let message = format!("{:#}", Config::parse(&LEADER.replace(old, new)).unwrap_err());
            assert!(message.contains(expected), "expected {expected:?} in {message:?}");
        }
    }

    #[test]
    fn an_omitted_unit_follows_the_format_version_and_survives_saving() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("duet.toml");
        for (format_version, table, expected_unit) in [
            (1, "", 64),
            (1, "[parameters.learning]\nrating_mean = 3", 64),
            (1, "[parameters.learning]\nunit = 8", 8),
            (2, "", 8),
            (2, "[parameters.learning]\nrating_mean = 3", 8),
            (2, "[parameters.learning]\nunit = 64", 64),
        ] {
            let text = LEADER.replace("format_version = 1", &format!("format_version = {format_version}")) + table;
            let config = Config::parse(&text).unwrap();
            assert_eq!(config.parameters.learning.unit, expected_unit, "{text}");
            config.save(&path).unwrap();
            assert_eq!(Config::parse(&files::read_text(&path).unwrap()).unwrap().parameters, config.parameters);
        }
    }

    #[test]
    fn unsafe_settings_need_the_development_switch() {
        let text = format!("allow_unsafe_settings = true{}copy_count = 1", LEADER.replace("20000", "1"));
        let config = Config::parse(&text).unwrap();
        assert_eq!((config.parameters.min_round_size, config.policy.copy_count), (1, 1));
        assert!(Config::parse(&text.replace("copy_count = 1", "copy_count = 0")).is_err());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn serialized_config_parses_to_itself(seed: u64, round_size in prop::option::of(20_000..=30_000_u32)) {
            let mut config = Config::parse(LEADER).unwrap();
            (config.parameters.seed, config.policy.round_size) = (seed, round_size);
            prop_assert_eq!(Config::parse(&toml::to_string_pretty(&config).unwrap()).unwrap(), config);
        }
    }
}
