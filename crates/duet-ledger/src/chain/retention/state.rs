//! The co-signed state that decides which versions are retained.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Deployment, Domain, ParameterOptions, Party, Signable, Signed};

use super::policy::RetentionPolicy;
use super::versions::KeptVersions;
use crate::Checkpoint;

/// A policy, and the versions that earlier policies have left. A raised policy therefore revives nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RetentionState {
    pub(super) policy: RetentionPolicy,
    /// The versions that were retained when `policy` took effect.
    pub(super) undeleted: KeptVersions,
}

impl Signable for RetentionState {
    const DOMAIN: Domain = Domain::RetentionSignature;
    const NAME: &'static str = "retention";
}

/// What each operator retained under the rules in which it chose alone. An upgraded chain needs it once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct InheritedRetention {
    /// The leader's signature of the block covers it.
    pub leader: RetentionState,
    /// Signed with the helper's identity key.
    pub helper: Signed<RetentionState>,
}

impl RetentionState {
    /// Returns the state of a new deployment with `options`.
    pub(in crate::chain) fn new(options: ParameterOptions) -> Self {
        Self { policy: RetentionPolicy::default().apply_options(options), undeleted: KeptVersions::default() }
    }

    /// Applies the values of `options` to what is still retained of `state`.
    pub(in crate::chain) fn apply_options(
        &mut self,
        options: ParameterOptions,
        max_staleness: u32,
        state: &Checkpoint,
    ) {
        *self =
            Self { policy: self.policy.apply_options(options), undeleted: self.select_versions(max_staleness, state) };
    }

    /// Returns the retained versions of `state`. Those of any later state of the chain are a subset.
    pub(super) fn select_versions(&self, max_staleness: u32, state: &Checkpoint) -> KeptVersions {
        KeptVersions::select_versions(self.policy, max_staleness, state).intersect_with(&self.undeleted)
    }
}

impl InheritedRetention {
    /// Returns the state that retains what either operator does, now and later, or `None` if the helper has not signed.
    pub(in crate::chain) fn unite_states(&self, deployment: &Deployment, state: &Checkpoint) -> Option<RetentionState> {
        let key = &deployment.get_profile(Party::Helper).keys.identity;
        let (leader, helper) = (&self.leader, self.helper.verify(key, deployment.get_id()).ok()?);
        let max_staleness = deployment.get_parameters().max_staleness;
        let [leader_kept, helper_kept] = [leader, helper].map(|own| own.select_versions(max_staleness, state));
        Some(RetentionState {
            policy: leader.policy.unite_with(helper.policy),
            undeleted: leader_kept.unite_with(&helper_kept),
        })
    }
}
