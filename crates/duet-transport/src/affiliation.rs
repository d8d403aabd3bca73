//! The deployment and the party that a node works for.
//!
//! A certificate proves only the operator, whose authority outlives a deployment. So every connection also names the
//! caller's affiliation, and the server refuses the requests that are not from its own deployment.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::Side;

/// The deployment and the party that a node works for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Affiliation {
    deployment_id: String,
    party: String,
}

impl Affiliation {
    /// Returns the affiliation of a node of `party`.
    pub fn new(deployment_id: &str, party: &str) -> Self {
        Self { deployment_id: deployment_id.into(), party: party.into() }
    }

    /// Checks that a caller is in this deployment, and is the party that its certificate's `side` implies.
    pub(crate) fn check_caller(&self, side: Side, Self { deployment_id, party }: &Self) -> Result<()> {
        ensure!(
            *deployment_id == self.deployment_id,
            "wrong deployment: the caller is in {deployment_id:?} and the server in {:?}; their parameters or keys differ",
            self.deployment_id
        );
        ensure!(
            (*party == self.party) == (side == Side::Own),
            "wrong party: the caller acts as the {party:?} and the server as the {:?}, but the caller's certificate is \
             from the server's {side:?} authority",
            self.party
        );
        Ok(())
    }
}
