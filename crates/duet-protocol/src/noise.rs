//! What selects the noise of a round in the differential-privacy mode.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Deployment, Digest, Domain, Party, Round, VersionRecord, hash_value};

/// The public input of a round's noise. One list must get one draw, because two could be averaged. Two lists must get
/// independent draws, because equal noise cancels in the difference of their totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoiseContext {
    /// The sealed round.
    pub round: Round,
    /// The hash of the round's list. It is `None` if release 0.3.0 or an earlier one sealed the round, and so may have
    /// released a total with noise that does not depend on the list.
    pub list_hash: Option<Digest>,
}

impl NoiseContext {
    /// Returns the context that the `noise_contributions` of `record` identify, if any.
    pub fn from_record(deployment: &Deployment, record: &VersionRecord) -> Option<Self> {
        let round = record.version.get_source_round()?;
        let contexts = [Some(record.list.hash), None].map(|list_hash| Self { round, list_hash });
        contexts
            .into_iter()
            .find(|context| record.noise_contributions == Some(context.derive_contributions(deployment)))
    }

    /// Returns the IDs of the leader's and the helper's noise.
    pub fn derive_contributions(self, deployment: &Deployment) -> [Digest; 2] {
        [Party::Leader, Party::Helper].map(|party| {
            let input = (deployment.get_profile(party).keys.noise_commitment, self.round);
            match self.list_hash {
                Some(list_hash) => hash_value(Domain::NoiseContribution, &(input, list_hash)),
                None => hash_value(Domain::NoiseContribution, &input),
            }
        })
    }
}
