//! HPKE (RFC 9180) in base mode, with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hpke::aead::AesGcm128;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, HpkeError, Kem, OpModeR, OpModeS, Serializable};
use serde::{Deserialize, Serialize};

use crate::{Deployment, Domain, Error, Party, SealingKeyId, Secret, Signable, Signed};

const INFO: &[u8] = b"duet share v1";
const ENCAPSULATED_KEY_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
pub(crate) const SEALING_OVERHEAD_BYTES: usize = ENCAPSULATED_KEY_BYTES + TAG_BYTES;

/// Starts the ID of every key that has an expiry. The IDs of 0.2.2 and earlier are zero or random.
const ID_MARKER: [u8; 4] = *b"duet";

/// A number of days since the Unix epoch. As an expiry it means the start of that day, in UTC.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Day(pub u16);

impl Day {
    /// Returns the day that holds `unix_time`.
    pub fn from_unix_time(unix_time: Duration) -> Self {
        Self((unix_time.as_secs() / 86_400).try_into().unwrap_or(u16::MAX))
    }

    /// Returns the day that is `day_count` days later.
    pub fn add_days(self, day_count: u16) -> Self {
        Self(self.0.saturating_add(day_count))
    }
}

impl SealingKeyId {
    /// Returns the ID of a key that expires at `expiry`. The key's signature covers the ID, and so the expiry.
    pub fn new(expiry: Day, nonce: [u8; 10]) -> Self {
        Self([&ID_MARKER[..], &expiry.0.to_be_bytes(), &nonce].concat().try_into().expect("the parts have 16 bytes"))
    }

    /// Returns the key's expiry, or `None` for a key of 0.2.2 or earlier.
    pub fn get_expiry(self) -> Option<Day> {
        Some(Day(u16::from_be_bytes(*self.0.strip_prefix(&ID_MARKER)?.first_chunk()?)))
    }
}

/// An operator's HPKE public key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SealingKey {
    /// Named by every request that is sealed to this key.
    pub id: SealingKeyId,
    /// The X25519 public key.
    #[serde(with = "hex")]
    pub public_key: [u8; 32],
}

impl Signable for SealingKey {
    const DOMAIN: Domain = Domain::SealingKeySignature;
    const NAME: &'static str = "sealing key";
}

impl SealingKey {
    /// Returns the encapsulated key followed by the ciphertext.
    pub(crate) fn seal(
        &self,
        plaintext: &[u8],
        associated_data: &[u8],
        rng: &mut impl rand::CryptoRng,
    ) -> Result<Vec<u8>, HpkeError> {
        let (encapsulated_key, ciphertext) = hpke::single_shot_seal_with_rng::<AesGcm128, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &Deserializable::from_bytes(&self.public_key)?,
            INFO,
            plaintext,
            associated_data,
            rng,
        )?;
        Ok([&encapsulated_key.to_bytes()[..], &ciphertext].concat())
    }
}

/// Both operators' current sealing keys, each signed by that operator's identity key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SealingKeys {
    /// The leader's key.
    pub leader: Signed<SealingKey>,
    /// The helper's key.
    pub helper: Signed<SealingKey>,
}

impl SealingKeys {
    /// Checks both signatures. A phone must do so before it seals anything, because the leader relays both keys.
    pub fn verify(&self, deployment: &Deployment) -> Result<(), Error> {
        for (party, key) in [(Party::Leader, &self.leader), (Party::Helper, &self.helper)] {
            key.verify(&deployment.get_profile(party).keys.identity, deployment.get_id())?;
        }
        Ok(())
    }

    /// Checks that both keys expire after `unix_time`. Otherwise the leader could keep relaying a key that it has stolen.
    /// For the same reason, it refuses a key that an operator has signed under a clock that is days ahead.
    pub fn check_expiry(&self, unix_time: Duration) -> Result<(), Error> {
        let today = Day::from_unix_time(unix_time);
        for (party, key) in [(Party::Leader, &self.leader), (Party::Helper, &self.helper)] {
            let expiry = key.value.id.get_expiry().filter(|&expiry| expiry > today).ok_or(Error::ExpiredKey(party))?;
            if expiry > today.add_days(MAX_VALIDITY_DAYS) {
                return Err(Error::DistantKeyExpiry(party));
            }
        }
        Ok(())
    }
}

/// An operator advertises a key 3 days before its expiry, and a phone's clock may be 2 days behind.
pub(crate) const MAX_VALIDITY_DAYS: u16 = 5;

/// An operator's HPKE private key, which `hpke` overwrites when it is dropped.
#[derive(Clone)]
pub struct OpeningKey {
    private_key: <X25519HkdfSha256 as Kem>::PrivateKey,
    sealing_key: SealingKey,
}

impl OpeningKey {
    /// Expands `seed` into the key named `id`.
    pub fn from_seed(id: SealingKeyId, seed: &Secret) -> Self {
        let (private_key, public_key) = X25519HkdfSha256::derive_keypair(&seed.0);
        Self { private_key, sealing_key: SealingKey { id, public_key: public_key.to_bytes().into() } }
    }

    /// Returns the public half.
    pub fn get_sealing_key(&self) -> &SealingKey {
        &self.sealing_key
    }

    pub(crate) fn open(&self, sealed: &[u8], associated_data: &[u8]) -> Result<Vec<u8>, HpkeError> {
        let (encapsulated_key, ciphertext) =
            sealed.split_at_checked(ENCAPSULATED_KEY_BYTES).ok_or(HpkeError::OpenError)?;
        hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &self.private_key,
            &Deserializable::from_bytes(encapsulated_key)?,
            INFO,
            ciphertext,
            associated_data,
        )
    }
}
