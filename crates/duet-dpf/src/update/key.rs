//! One operator's update key.

use std::fmt;
use std::ops::Range;

use super::basis::expand_basis;
use super::locate_payloads;
use crate::coding::fill_parity_words;
use crate::kernels::KeyParts;
use crate::memory_checksum::sum_words;
use crate::prg::{Nonce, Seed, context, derive_round_keys};
use crate::proof::{PROOF_BYTES, Proof};
use crate::shares::{COMPACT_FORMAT_VERSION, FORMAT_VERSION, HEADER_BYTES, decode_header, decode_root};
use crate::tree::Packing;
use crate::{Catalog, Error, Party};

const PAYLOADS_OFFSET: usize = size_of::<Seed>() + size_of::<Nonce>();

/// Its keys send all words, and have no oblivious transfers and only the low half of lane 66 in their head block.
const PREVIOUS_VERSION: u8 = 2;

/// One operator's validated update key. Its words stay encoded, because the kernels interleave several keys.
pub struct UpdateKey {
    pub(crate) party: Party,
    version: u8,
    /// The root, the tree's nonce, the payloads, the tree, the leaves' nonce, and the correlations.
    bytes: Vec<u8>,
    tree_range: Range<usize>,
    /// Of `bytes`, when they were decoded.
    checksum: u64,
}

impl UpdateKey {
    /// Decodes the shares that `party` received. Only their version and their sizes can be invalid.
    pub fn decode(catalog: &Catalog, party: Party, public_share: &[u8], secret_share: &[u8]) -> Result<Self, Error> {
        Self::decode_version(
            catalog,
            party,
            (get_current_version(public_share), catalog.update_secret_bytes(party)),
            public_share,
            secret_share,
        )
    }

    /// Fails if [`decode`](Self::decode) would reject `public_share`.
    pub fn check_public_share(catalog: &Catalog, public_share: &[u8]) -> Result<(), Error> {
        let version = get_current_version(public_share);
        decode_header(version, public_share, Self::get_format(catalog, version).0).map(drop)
    }

    /// Decodes a key without what [`KeyTerms`](crate::KeyTerms) needs: one whose secret share is only its root, or one of format version 2.
    pub fn decode_stored(
        catalog: &Catalog,
        party: Party,
        public_share: &[u8],
        secret_share: &[u8],
    ) -> Result<Self, Error> {
        let format = match public_share.first() {
            Some(&PREVIOUS_VERSION) => (PREVIOUS_VERSION, Self::count_version_2_secret_bytes(party)),
            _ => (get_current_version(public_share), size_of::<Seed>()),
        };
        Self::decode_version(catalog, party, format, public_share, secret_share)
    }

    fn decode_version(
        catalog: &Catalog,
        party: Party,
        (version, secret_bytes): (u8, usize),
        public_share: &[u8],
        secret_share: &[u8],
    ) -> Result<Self, Error> {
        let (public_bytes, packing) = Self::get_format(catalog, version);
        let (nonce, body) = decode_header(version, public_share, public_bytes)?;
        let (root, correlations) = decode_root(secret_share, secret_bytes)?;
        let (shape, payload_list) = (catalog.update_shape(), locate_payloads(catalog, PAYLOADS_OFFSET));
        let (leaf_nonce, payloads) = body[shape.count_packed_bytes(packing)..].split_at(size_of::<Nonce>());
        let tree_offset = PAYLOADS_OFFSET + payload_list.count_bytes();
        let tree_range = tree_offset..tree_offset + shape.encoded_bytes();
        let mut bytes = Vec::with_capacity(tree_range.end + leaf_nonce.len() + correlations.len());
        [root, nonce].iter().for_each(|part| bytes.extend_from_slice(*part));
        match packing {
            Packing::Whole => bytes.extend_from_slice(payloads),
            Packing::Coded => payload_list.unpack_words(payloads, &mut bytes),
            Packing::Compact => expand_basis(catalog.get_payload_hash().count_slots(), payloads, &mut bytes),
        }
        let levels = shape.unpack_tree(body, packing, &mut bytes);
        if packing == Packing::Coded {
            fill_parity_words(&mut bytes, &[payload_list])?;
            fill_parity_words(&mut bytes, &levels)?;
        }
        [leaf_nonce, correlations].iter().for_each(|part| bytes.extend_from_slice(part));
        Ok(Self { party, version, checksum: sum_words(&bytes), bytes, tree_range })
    }

    /// Returns the size and the packing of a public share that starts with `version`.
    fn get_format(catalog: &Catalog, version: u8) -> (usize, Packing) {
        match version {
            PREVIOUS_VERSION => (Self::count_version_2_public_bytes(catalog), Packing::Whole),
            COMPACT_FORMAT_VERSION => (catalog.count_compact_public_bytes(), Packing::Compact),
            _ => (catalog.update_public_bytes(), Packing::Coded),
        }
    }

    /// Returns the size of the public share in format version 2.
    pub fn count_version_2_public_bytes(catalog: &Catalog) -> usize {
        let tree_bytes = catalog.update_shape().count_packed_bytes(Packing::Whole);
        HEADER_BYTES + tree_bytes + size_of::<Nonce>() + locate_payloads(catalog, 0).count_bytes()
    }

    /// Returns the size of the secret share of `party` in format version 2.
    pub fn count_version_2_secret_bytes(party: Party) -> usize {
        size_of::<Seed>() + if party == Party::Leader { PROOF_BYTES } else { 0 }
    }

    /// Returns the key's memory, so that a test can simulate a hardware error.
    ///
    /// Bytes 0 to 15 are the root, which every row depends on, and bytes 16 to 31 the nonce. Then follow the payloads
    /// of 280 bytes, which the sparsity check does not cover, the tree, the leaves' nonce, and the leader's proof share
    /// and its offsets of the oblivious transfers.
    pub fn as_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    /// Recomputes the checksum of the key's memory, so that a test can simulate an error that precedes it.
    pub fn recompute_checksum(&mut self) {
        self.checksum = sum_words(&self.bytes);
    }

    pub(crate) fn is_intact(&self) -> bool {
        sum_words(&self.bytes) == self.checksum
    }

    pub(crate) fn get_parts(&self) -> KeyParts<'_> {
        KeyParts {
            party: self.party,
            nonce: self.bytes[..PAYLOADS_OFFSET].last_chunk().expect("the nonce precedes the payloads"),
            root: self.get_root(),
            tree: &self.bytes[self.tree_range.clone()],
            leaf_keys: derive_round_keys(context::LEAF_KEY, self.get_leaf_nonce()),
            leaf_words: &self.bytes[PAYLOADS_OFFSET..self.tree_range.start],
            is_version_2: self.is_version_2(),
        }
    }

    /// Panics unless the key was decoded with its whole secret share.
    pub(crate) fn get_secrets(&self) -> KeySecrets<'_> {
        let correlations = &self.bytes[self.tree_range.end + size_of::<Nonce>()..];
        let is_complete = !self.is_version_2() && (self.party == Party::Helper || !correlations.is_empty());
        assert!(is_complete, "a stored key without its proof or its transfers cannot be checked");
        KeySecrets { party: self.party, root: self.get_root(), leaf_nonce: self.get_leaf_nonce(), correlations }
    }

    pub(crate) fn is_version_2(&self) -> bool {
        self.version == PREVIOUS_VERSION
    }

    pub(crate) fn get_root(&self) -> &Seed {
        self.bytes.first_chunk().expect("a key starts with its root")
    }

    pub(crate) fn get_leaf_nonce(&self) -> &Nonce {
        self.bytes[self.tree_range.end..].first_chunk().expect("the leaves' nonce follows the tree")
    }
}

/// What the checks need of a key besides its leaves.
#[derive(Clone, Copy)]
pub(crate) struct KeySecrets<'a> {
    pub(crate) party: Party,
    pub(crate) root: &'a Seed,
    pub(crate) leaf_nonce: &'a Nonce,
    /// The secret share after its root.
    correlations: &'a [u8],
}

impl<'a> KeySecrets<'a> {
    /// Fails if [`UpdateKey::decode`] does.
    pub(crate) fn decode(
        catalog: &Catalog,
        party: Party,
        public_share: &'a [u8],
        secret_share: &'a [u8],
    ) -> Result<Self, Error> {
        let version = get_current_version(public_share);
        let (public_bytes, packing) = UpdateKey::get_format(catalog, version);
        let (_, body) = decode_header(version, public_share, public_bytes)?;
        let leaf_nonce = body[catalog.update_shape().count_packed_bytes(packing)..].first_chunk();
        let (root, correlations) = decode_root(secret_share, catalog.update_secret_bytes(party))?;
        Ok(Self { party, root, leaf_nonce: leaf_nonce.expect("the leaves' nonce follows the tree"), correlations })
    }

    pub(crate) fn load_proof(&self) -> Proof {
        match self.party {
            Party::Leader => bytemuck::pod_read_unaligned(&self.correlations[..PROOF_BYTES]),
            Party::Helper => Proof::derive_helper_share(self.leaf_nonce, self.root),
        }
    }

    /// Only the leader has them.
    pub(crate) fn get_transfer_offsets(&self) -> &'a [u8] {
        &self.correlations[PROOF_BYTES..]
    }
}

/// Returns the version byte that `public_share` must have to be checked.
fn get_current_version(public_share: &[u8]) -> u8 {
    if public_share.first() == Some(&COMPACT_FORMAT_VERSION) { COMPACT_FORMAT_VERSION } else { FORMAT_VERSION }
}

impl fmt::Debug for UpdateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("UpdateKey").field("party", &self.party).finish_non_exhaustive()
    }
}
