//! Revocation that needs neither a record of the revoked certificates nor a clock.
//!
//! Each rotation draws a random ID. A certificate names the ID of its own rotation and those of recent ones. No
//! certificate that was issued before a rotation can name its ID, so requiring that ID refuses all of them.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use pem::{EncodeConfig, LineEnding, Pem};
use rustls::pki_types::CertificateDer;

use crate::Role;

/// The start of the subject alternative name that lists the IDs.
const URI_PREFIX: &str = "urn:duet:rotations:";

/// The random IDs of rotations that a verifier requires.
pub type RotationIds = BTreeSet<u64>;

/// The rotations that the certificates of one authority must name. Release 0.4.0 also required all earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequiredRotations {
    /// For administrators: the latest rotation.
    pub admin: RotationIds,
    /// For workers and coordinators: the latest rotation at the time of the last revocation.
    pub node: RotationIds,
}

impl RequiredRotations {
    /// The tag of the PEM block.
    pub const PEM_TAG: &str = "DUET REQUIRED ROTATIONS V1";

    /// Returns the union of the blocks with [`Self::PEM_TAG`] in `text`.
    pub fn parse_pem(text: &[u8]) -> Result<Self> {
        // A PEM error can quote a private key.
        let blocks = pem::parse_many(text).ok().context("the text is not valid PEM")?;
        let mut required = Self::default();
        for block in blocks.iter().filter(|block| block.tag() == Self::PEM_TAG) {
            let Self { admin, node } = borsh::from_slice(block.contents())
                .with_context(|| format!("the block {} is invalid", Self::PEM_TAG))?;
            required.admin.extend(admin);
            required.node.extend(node);
        }
        Ok(required)
    }

    /// Returns one PEM block.
    pub fn encode_pem(&self) -> String {
        let block = Pem::new(Self::PEM_TAG, borsh::to_vec(self).expect("writing to a vector cannot fail"));
        pem::encode_config(&block, EncodeConfig::new().set_line_ending(LineEnding::LF))
    }

    /// Returns the IDs that a certificate of `role` must name.
    pub(crate) fn get_ids(&self, role: Role) -> &RotationIds {
        if role == Role::Admin { &self.admin } else { &self.node }
    }
}

/// Returns the IDs that the DER-encoded `certificate` names, in their order. Those of releases up to 0.3.0 name none.
pub fn read_rotation_ids(certificate: &[u8]) -> Result<Vec<u64>> {
    let certificate = CertificateDer::from(certificate);
    let certificate = webpki::EndEntityCert::try_from(&certificate)?;
    let ids =
        certificate.valid_uri_names().filter_map(|uri| uri.strip_prefix(URI_PREFIX)).flat_map(|ids| ids.split(':'));
    ids.map(|id| u64::from_str_radix(id, 16).with_context(|| format!("the rotation ID {id:?} is invalid"))).collect()
}

pub(crate) fn encode_rotation_uri(ids: &[u64]) -> String {
    URI_PREFIX.to_owned() + &Vec::from_iter(ids.iter().map(|id| format!("{id:x}"))).join(":")
}
