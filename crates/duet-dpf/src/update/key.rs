//! One operator's update key.

use std::fmt;

use super::{FORMAT_VERSION, PAYLOAD_BYTES};
use crate::prg::{Nonce, Seed};
use crate::proof::{PROOF_BYTES, Proof};
use crate::shares::{decode_header, decode_root};
use crate::slots::SLOT_COUNT;
use crate::{Catalog, Error, Party};

const PAYLOADS_OFFSET: usize = size_of::<Seed>() + size_of::<Nonce>();
const TREE_OFFSET: usize = PAYLOADS_OFFSET + SLOT_COUNT * PAYLOAD_BYTES;

/// One operator's validated update key. It stays in its wire encoding, because the kernels interleave several keys.
pub struct UpdateKey {
    pub(crate) party: Party,
    /// The root, the nonce, the payloads, the tree, and for the leader its proof share.
    bytes: Vec<u8>,
    tree_bytes: usize,
}

impl UpdateKey {
    /// Decodes the shares that `party` received, and rejects every encoding that is not canonical.
    pub fn decode(catalog: &Catalog, party: Party, public_share: &[u8], secret_share: &[u8]) -> Result<Self, Error> {
        let (nonce, body) = decode_header(FORMAT_VERSION, public_share, catalog.update_public_bytes())?;
        let (root, proof) = decode_root(secret_share, catalog.update_secret_bytes(party))?;
        let (tree, payloads) = body.split_at(catalog.update_shape().encoded_bytes());
        let bytes = [root, nonce, payloads, tree, proof].concat();
        catalog.update_shape().check_spare_bits(tree)?;
        Ok(Self { party, bytes, tree_bytes: tree.len() })
    }

    /// Returns the key's memory, so that a test can simulate a hardware error.
    ///
    /// Bytes 0 to 15 are the root, which every row depends on, and bytes 16 to 31 the nonce. Then follow 352 payloads
    /// of 280 bytes, which the sparsity check does not cover, the tree, and the leader's proof share.
    pub fn as_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    pub(crate) fn get_root(&self) -> &Seed {
        self.bytes.first_chunk().expect("a key starts with its root")
    }

    pub(crate) fn get_nonce(&self) -> &Nonce {
        self.bytes[..PAYLOADS_OFFSET].last_chunk().expect("the nonce precedes the payloads")
    }

    pub(crate) fn get_payloads(&self) -> &[u8] {
        &self.bytes[PAYLOADS_OFFSET..TREE_OFFSET]
    }

    pub(crate) fn get_tree(&self) -> &[u8] {
        &self.bytes[TREE_OFFSET..][..self.tree_bytes]
    }

    pub(crate) fn load_proof(&self) -> Proof {
        match self.party {
            Party::Leader => bytemuck::pod_read_unaligned(&self.bytes[self.bytes.len() - PROOF_BYTES..]),
            Party::Helper => Proof::derive_helper_share(self.get_nonce(), self.get_root()),
        }
    }
}

impl fmt::Debug for UpdateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("UpdateKey").field("party", &self.party).finish_non_exhaustive()
    }
}
