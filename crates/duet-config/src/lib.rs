//! The configuration, key files and public files of one Duet operator.
//!
//! An operator writes a [`Config`] and opens it as an [`Operator`]. [`Operator::initialize`] generates its keys and
//! its public profile, and [`Operator::join`] combines that profile with the other operator's into the deployment
//! file. No private key leaves the operator. `docs/reference/configuration.md` describes every key and file.

mod config;
mod credentials;
mod difference;
pub mod files;
mod operator;
mod party;
mod policy;
mod private_file;
mod rotation;
mod token_issuer;
mod watchdog;

pub use config::{
    CONFIG_VERSION, COORDINATOR_COUNTS, Config, Paths, parse_endpoint_host, parse_public_key, split_address,
};
pub use difference::find_difference;
pub use operator::{DEFAULT_CREDENTIAL_DAYS, Operator};
pub use party::{PARTIES, PartyName, get_party_name};
pub use policy::PolicySettings;
pub use token_issuer::{IssuerPair, TokenIssuer};
pub use watchdog::spawn_watchdog;
