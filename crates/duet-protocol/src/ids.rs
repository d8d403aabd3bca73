//! Identifiers. Each is a distinct type, and byte strings are lower-case hex in text formats.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// Like [`hex::deserialize`], with an error that names the expected form.
pub(crate) fn deserialize_hex<'de, D: serde::Deserializer<'de>, const LENGTH: usize>(
    deserializer: D,
) -> Result<[u8; LENGTH], D::Error>
where
    [u8; LENGTH]: hex::FromHex<Error = hex::FromHexError>,
{
    hex::deserialize(deserializer)
        .map_err(|error| serde::de::Error::custom(format!("expected {} hex digits: {error}", 2 * LENGTH)))
}

/// Defines a public byte string of fixed length.
macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize)]
        pub struct $name(
            #[serde(serialize_with = "hex::serialize", deserialize_with = "crate::ids::deserialize_hex")]
            pub [u8; $length],
        );

        impl Default for $name {
            fn default() -> Self {
                Self([0; $length])
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}
pub(crate) use define_bytes;

/// Defines a counter that starts at 0.
macro_rules! define_counter {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_bytes! {
    /// A BLAKE3 hash.
    Digest, 32
}

define_bytes! {
    /// The first half of an upload's message ID. Only a device itself could construct two uploads with one ID, and
    /// the ledger then applies the first.
    UploadId, 16
}

define_bytes! {
    /// The hash of a device token's subject.
    DeviceId, 16
}

define_bytes! {
    /// Names one of an operator's HPKE keys.
    SealingKeyId, 16
}

define_counter! {
    /// A model version.
    Version
}

define_counter! {
    /// A round. Round N turns version N into version N + 1.
    Round
}

impl Round {
    /// Returns the version that this round's updates are added to.
    pub fn get_input_version(self) -> Version {
        Version(self.0)
    }

    /// Returns the version that this round produces. It saturates, because a request can name any round.
    pub fn get_output_version(self) -> Version {
        Version(self.0.saturating_add(1))
    }
}

impl Version {
    /// Returns the round that produced this version, or `None` for version 0.
    pub fn get_source_round(self) -> Option<Round> {
        self.0.checked_sub(1).map(Round)
    }
}

impl Digest {
    /// Returns the first `N` bytes.
    pub fn truncate<const N: usize>(&self) -> [u8; N] {
        std::array::from_fn(|index| self.0[index])
    }
}

/// 32 bytes of key material, which `Debug` does not show and which are overwritten when the value is dropped.
#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct Secret(#[serde(with = "hex")] pub [u8; 32]);

impl Secret {
    /// Draws a secret from `rng`.
    pub fn generate(rng: &mut impl rand::CryptoRng) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    /// Derives an independent secret for `domain` and `context`.
    pub fn derive(&self, domain: crate::Domain, context: &impl BorshSerialize) -> Self {
        let value = (domain as u8, self, context);
        // A buffer that never grows leaves no copy of `self` in freed memory.
        let mut input = Zeroizing::new(Vec::with_capacity(borsh::object_length(&value).unwrap_or_default()));
        borsh::to_writer(&mut *input, &value).expect("contexts have a Borsh encoding");
        Self(crate::hash_bytes(&input).0)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}
