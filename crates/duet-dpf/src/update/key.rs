//! One operator's update key.

use std::fmt;
use std::ops::Range;

use crate::kernels::KeyParts;
use crate::prg::{Nonce, Seed, context, derive_round_keys};
use crate::proof::{PROOF_BYTES, Proof};
use crate::shares::{FORMAT_VERSION, decode_header, decode_root};
use crate::{Catalog, Error, Party};

const PAYLOADS_OFFSET: usize = size_of::<Seed>() + size_of::<Nonce>();

/// One operator's validated update key. Its words stay encoded, because the kernels interleave several keys.
pub struct UpdateKey {
    pub(crate) party: Party,
    /// The root, the tree's nonce, the payloads, the tree, the leaves' nonce, and for the leader its proof share.
    bytes: Vec<u8>,
    tree_range: Range<usize>,
}

impl UpdateKey {
    /// Decodes the shares that `party` received. Only their version and their sizes can be invalid.
    pub fn decode(catalog: &Catalog, party: Party, public_share: &[u8], secret_share: &[u8]) -> Result<Self, Error> {
        let (nonce, body) = decode_header(FORMAT_VERSION, public_share, catalog.update_public_bytes())?;
        let (root, proof) = decode_root(secret_share, catalog.update_secret_bytes(party))?;
        let shape = catalog.update_shape();
        let (leaf_nonce, payloads) = body[shape.count_packed_bytes()..].split_at(size_of::<Nonce>());
        let tree_offset = PAYLOADS_OFFSET + payloads.len();
        let tree_range = tree_offset..tree_offset + shape.encoded_bytes();
        let mut bytes = Vec::with_capacity(tree_range.end + leaf_nonce.len() + proof.len());
        [root, nonce, payloads].iter().for_each(|part| bytes.extend_from_slice(part));
        shape.unpack_tree(body, &mut bytes);
        [leaf_nonce, proof].iter().for_each(|part| bytes.extend_from_slice(part));
        Ok(Self { party, bytes, tree_range })
    }

    /// Decodes the shares of an upload that has passed its checks, in this release or with format version 2.
    pub fn decode_stored(
        catalog: &Catalog,
        party: Party,
        public_share: &[u8],
        secret_share: &[u8],
    ) -> Result<Self, Error> {
        Self::decode(catalog, party, public_share, secret_share)
    }

    /// Returns the size of the secret share of `party` in format version 2. The public share has today's size.
    pub fn count_version_2_secret_bytes(party: Party) -> usize {
        size_of::<Seed>() + if party == Party::Leader { PROOF_BYTES } else { 0 }
    }

    /// Returns the key's memory, so that a test can simulate a hardware error.
    ///
    /// Bytes 0 to 15 are the root, which every row depends on, and bytes 16 to 31 the nonce. Then follow the payloads
    /// of 280 bytes, which the sparsity check does not cover, the tree, the leaves' nonce and the leader's proof share.
    pub fn as_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    pub(crate) fn get_parts(&self) -> KeyParts<'_> {
        KeyParts {
            party: self.party,
            nonce: self.bytes[..PAYLOADS_OFFSET].last_chunk().expect("the nonce precedes the payloads"),
            root: self.get_root(),
            tree: &self.bytes[self.tree_range.clone()],
            leaf_keys: derive_round_keys(context::LEAF_KEY, self.get_leaf_nonce()),
            leaf_words: &self.bytes[PAYLOADS_OFFSET..self.tree_range.start],
        }
    }

    pub(crate) fn load_proof(&self) -> Proof {
        match self.party {
            Party::Leader => bytemuck::pod_read_unaligned(&self.bytes[self.bytes.len() - PROOF_BYTES..]),
            Party::Helper => Proof::derive_helper_share(self.get_leaf_nonce(), self.get_root()),
        }
    }

    fn get_root(&self) -> &Seed {
        self.bytes.first_chunk().expect("a key starts with its root")
    }

    fn get_leaf_nonce(&self) -> &Nonce {
        self.bytes[self.tree_range.end..].first_chunk().expect("the leaves' nonce follows the tree")
    }
}

impl fmt::Debug for UpdateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("UpdateKey").field("party", &self.party).finish_non_exhaustive()
    }
}
