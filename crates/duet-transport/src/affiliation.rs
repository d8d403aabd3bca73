//! The deployment and the party that a node works for.
//!
//! A certificate proves only the operator, whose authority outlives a deployment. So every request also names the
//! caller's affiliation, and the server refuses a request that is not from its own deployment.

use anyhow::{Context, Result, ensure};
use http::{HeaderMap, HeaderName, HeaderValue};

use crate::Side;

const DEPLOYMENT_HEADER: HeaderName = HeaderName::from_static("duet-deployment");
const PARTY_HEADER: HeaderName = HeaderName::from_static("duet-party");

/// The deployment and the party that a node works for.
#[derive(Clone, Debug)]
pub struct Affiliation {
    deployment_id: HeaderValue,
    party: HeaderValue,
}

impl Affiliation {
    /// Returns the affiliation of a node of `party`. Both names must be printable ASCII.
    pub fn new(deployment_id: &str, party: &str) -> Result<Self> {
        Ok(Self { deployment_id: deployment_id.parse()?, party: party.parse()? })
    }

    pub(crate) fn write_headers(&self, headers: &mut HeaderMap) {
        headers.insert(DEPLOYMENT_HEADER, self.deployment_id.clone());
        headers.insert(PARTY_HEADER, self.party.clone());
    }

    /// Checks that the sender of `headers` is in this deployment, and is the party that its certificate's `side` implies.
    pub(crate) fn check_caller(&self, side: Side, headers: &HeaderMap) -> Result<()> {
        let get_header = |name| headers.get(&name).with_context(|| format!("the request has no {name} header"));
        let (deployment_id, party) = (get_header(DEPLOYMENT_HEADER)?, get_header(PARTY_HEADER)?);
        ensure!(
            deployment_id == self.deployment_id,
            "wrong deployment: the caller is in {deployment_id:?} and the server in {:?}; their parameters or keys differ",
            self.deployment_id
        );
        ensure!(
            (party == self.party) == (side == Side::Own),
            "wrong party: the caller acts as the {party:?} and the server as the {:?}, but the caller's certificate is \
             from the server's {side:?} authority",
            self.party
        );
        Ok(())
    }
}
