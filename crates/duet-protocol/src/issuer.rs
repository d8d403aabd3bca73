//! The keys of token issuers, and the bearer token that carries one device token for each operator.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, Party, PublicKey};

/// RFC 6750 allows this character in a bearer token, and no JSON Web Token contains it.
const TOKEN_SEPARATOR: char = '~';
/// The DER encodings of RSA public keys of 2,048 to 4,096 bits have these lengths.
const RSA_KEY_BYTES: std::ops::RangeInclusive<usize> = 268..=530;

/// Returns the bearer token of a device that has a token from each operator's issuer.
pub fn join_tokens(leader_token: &str, helper_token: &str) -> String {
    format!("{leader_token}{TOKEN_SEPARATOR}{helper_token}")
}

/// Returns the part of `bearer_token` that `party` verifies. A single token is presented to both operators.
pub fn select_token(bearer_token: &str, party: Party) -> &str {
    match (bearer_token.split_once(TOKEN_SEPARATOR), party) {
        (Some((token, _)), Party::Leader) | (Some((_, token)), Party::Helper) => token,
        (None, _) => bearer_token,
    }
}

/// The public key of a token issuer. Its text form is hex, after `es256:` or `rs256:` unless it is an Ed25519 key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum IssuerKey {
    /// Verifies tokens whose `alg` is `EdDSA` or `Ed25519`.
    Ed25519(PublicKey),
    /// An uncompressed P-256 point, for `ES256`.
    Es256([u8; 65]),
    /// A DER `RSAPublicKey` (RFC 8017), for `RS256`.
    Rs256(Vec<u8>),
}

impl IssuerKey {
    /// Returns whether this is an Ed25519 point of small order, for which anyone can make a valid signature.
    pub fn is_weak(&self) -> bool {
        let Self::Ed25519(key) = self else { return false };
        ed25519_dalek::VerifyingKey::from_bytes(&key.0).is_ok_and(|key| key.is_weak())
    }
}

impl FromStr for IssuerKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (key, expected) = match text.split_once(':') {
            Some(("es256", digits)) => {
                (hex::FromHex::from_hex(digits).ok().map(Self::Es256), "an uncompressed P-256 public key")
            }
            Some(("rs256", digits)) => (
                hex::decode(digits).ok().filter(|der| RSA_KEY_BYTES.contains(&der.len())).map(Self::Rs256),
                "an RSA public key of 2,048 to 4,096 bits",
            ),
            _ => (text.parse().ok().map(Self::Ed25519), "an Ed25519 public key as 64 hex digits"),
        };
        key.ok_or(Error::IssuerKey { expected })
    }
}

impl fmt::Display for IssuerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ed25519(key) => key.fmt(formatter),
            Self::Es256(point) => write!(formatter, "es256:{}", hex::encode(point)),
            Self::Rs256(der) => write!(formatter, "rs256:{}", hex::encode(der)),
        }
    }
}

impl TryFrom<String> for IssuerKey {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

impl From<IssuerKey> for String {
    fn from(key: IssuerKey) -> Self {
        key.to_string()
    }
}

impl From<PublicKey> for IssuerKey {
    fn from(key: PublicKey) -> Self {
        Self::Ed25519(key)
    }
}
