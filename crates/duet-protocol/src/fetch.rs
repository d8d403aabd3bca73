//! The response to a fetch, and the mask that hides the helper's answer from the leader.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::{Catalog, FetchDecoder, ServingRow};
use duet_model::Gram;

use crate::{Deployment, Digest, Domain, Error, IndexRecord, Payload, Secret, SignedVersion, Version, VersionRecord};

/// The bytes of the mask that are generated at once.
const MASK_CHUNK_BYTES: usize = 4096;

/// The secret that a phone shares with the helper for one fetch.
#[derive(Clone, Debug)]
pub struct MaskSecret {
    secret: Secret,
    message_id: Digest,
}

impl MaskSecret {
    pub(crate) fn new(secret: Secret, message_id: Digest) -> Self {
        Self { secret, message_id }
    }

    /// Masks the helper's `answer` from the version of `record`, tag included.
    ///
    /// Each call draws a new nonce. The leader can send a request twice, and two different answers under one mask would
    /// show it some of the helper's selection bits.
    pub fn mask_answer(&self, record: &VersionRecord, answer: Vec<u8>, rng: &mut impl rand::CryptoRng) -> MaskedAnswer {
        mask_bytes(|nonce| self.derive_key(record, nonce), answer, rng)
    }

    /// Removes the mask. The result is pseudorandom unless the helper answered this fetch from the version of `record`.
    pub fn unmask_answer(&self, record: &VersionRecord, answer: &MaskedAnswer) -> Vec<u8> {
        apply_mask(&self.derive_key(record, answer.nonce), answer.bytes.to_vec())
    }

    /// Does the same as [`Self::mask_answer`], for the helper's answers from all planes of the index of `record`.
    pub fn mask_page_answer(
        &self,
        record: &IndexRecord,
        answer: Vec<u8>,
        rng: &mut impl rand::CryptoRng,
    ) -> MaskedAnswer {
        mask_bytes(|nonce| self.derive_page_key(record, nonce), answer, rng)
    }

    pub(crate) fn unmask_page_answer(&self, record: &IndexRecord, answer: &MaskedAnswer) -> Vec<u8> {
        apply_mask(&self.derive_page_key(record, answer.nonce), answer.bytes.to_vec())
    }

    fn derive_key(&self, record: &VersionRecord, nonce: [u8; 16]) -> Secret {
        let mut key = self.secret.derive(Domain::FetchMask, &(self.message_id, record.compute_hash(), nonce));
        // The leader could otherwise hide changed parameters or the Gram matrix from a phone, by sending the folded record.
        if let Some(parameters) = &record.changes.parameters {
            key = key.derive(Domain::ChangedParameters, parameters);
        }
        if let Some(gram_hash) = &record.gram_hash {
            key = key.derive(Domain::Gram, gram_hash);
        }
        key
    }

    fn derive_page_key(&self, record: &IndexRecord, nonce: [u8; 16]) -> Secret {
        self.secret.derive(Domain::PageMask, &(self.message_id, record, nonce))
    }
}

fn mask_bytes(
    derive_key: impl FnOnce([u8; 16]) -> Secret,
    answer: Vec<u8>,
    rng: &mut impl rand::CryptoRng,
) -> MaskedAnswer {
    let mut nonce = [0; 16];
    rng.fill_bytes(&mut nonce);
    MaskedAnswer { nonce, bytes: apply_mask(&derive_key(nonce), answer).into() }
}

fn apply_mask(key: &Secret, mut answer: Vec<u8>) -> Vec<u8> {
    let (mut stream, mut mask) = (blake3::Hasher::new_keyed(&key.0).finalize_xof(), [0; MASK_CHUNK_BYTES]);
    for chunk in answer.chunks_mut(MASK_CHUNK_BYTES) {
        stream.fill(&mut mask[..chunk.len()]);
        duet_dpf::add_answer(chunk, &mask);
    }
    answer
}

/// An answer under the mask that only the helper and the phone can compute.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct MaskedAnswer {
    /// Selects the mask.
    pub nonce: [u8; 16],
    /// The XOR of the answer and the mask.
    pub bytes: Payload,
}

/// The body of a successful fetch.
#[derive(Clone, Debug)]
pub struct FetchResponse {
    /// The version that both operators answered from. Its record shows `change_count` and the parameters in force.
    pub version: SignedVersion,
    /// The XOR of both operators' answers.
    pub answer: MaskedAnswer,
    /// The version's Gram matrix. It is encoded without a tag, because the record's `gram_hash` shows whether there is one.
    pub gram: Option<Arc<Gram>>,
}

impl FetchResponse {
    /// What a Gram matrix and its hash add to [`Self::get_max_length`].
    pub const GRAM_SIZE_BYTES: usize = Gram::ENCODED_SIZE_BYTES + size_of::<Digest>();

    /// Combines both operators' answers from `version`. If that has a Gram matrix, the caller sets `gram`.
    pub fn new(mut version: SignedVersion, mut leader_answer: Vec<u8>, helper_answer: &MaskedAnswer) -> Self {
        duet_dpf::add_answer(&mut leader_answer, &helper_answer.bytes);
        version.record = version.record.fold_for_fetch();
        Self { version, answer: MaskedAnswer { nonce: helper_answer.nonce, bytes: leader_answer.into() }, gram: None }
    }

    /// Returns a bound on the encoded length without a Gram matrix, for clients that limit what they read.
    pub fn get_max_length(catalog: &Catalog) -> usize {
        catalog.fetch_answer_bytes() + 640
    }

    /// Verifies the version, its Gram matrix and the answer, and returns the rows as [`FetchDecoder::decode`] does.
    pub fn open(
        &self,
        deployment: &Deployment,
        secret: &MaskSecret,
        decoder: &FetchDecoder,
        min_version: Version,
    ) -> Result<Vec<Option<ServingRow>>, Error> {
        let record = self.version.verify(deployment)?;
        if record.version < min_version {
            return Err(Error::StaleVersion { minimum: min_version, actual: record.version });
        }
        if self.gram.as_deref().map(VersionRecord::compute_gram_hash) != record.gram_hash {
            return Err(Error::GramMismatch(record.version));
        }
        let answer = secret.unmask_answer(record, &self.answer);
        decoder.decode(&record.compute_hash().0, &answer).map_err(Error::Answer)
    }
}

impl BorshSerialize for FetchResponse {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.version, &self.answer).serialize(writer)?;
        self.gram.iter().try_for_each(|gram| gram.serialize(writer))
    }
}

impl BorshDeserialize for FetchResponse {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, answer): (SignedVersion, _) = BorshDeserialize::deserialize_reader(reader)?;
        let gram = version.record.gram_hash.map(|_| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        Ok(Self { version, answer, gram })
    }
}
