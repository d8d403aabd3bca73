//! P0: an operator releases only totals of sealed rounds, and only one value for each.
//!
//! The difference of two values would be a sum over fewer uploads than the round has, or a sum with less noise.

use std::collections::{BTreeMap, BTreeSet};

use duet_control::aggregation::{PassKind, TotalQuery};
use duet_protocol::{Digest, Party, Round, hash_bytes};
use duet_server::api::GetTotal;
use duet_transport::{EncodedCall, Method};

use crate::trace::count_occurrence;

#[derive(Default)]
pub struct TotalChecker {
    /// The hash of each total that each operator has released.
    releases: [BTreeMap<TotalQuery, Digest>; 2],
}

impl TotalChecker {
    /// Returns the number of rounds that needed a further pass.
    pub fn count_repeated_rounds(&self) -> usize {
        let queries = self.releases.iter().flat_map(BTreeMap::keys).filter(|query| query.kind != PassKind::Predicted);
        queries.map(|query| query.round).collect::<BTreeSet<_>>().len()
    }

    /// `may_be_wrong` says that a memory error may have changed a total. Returns the round of a released total.
    pub fn observe_response(
        &mut self,
        party: Party,
        call: &EncodedCall,
        response: &[u8],
        open_round: Round,
        may_be_wrong: bool,
    ) -> Option<Round> {
        if call.method_name != GetTotal::NAME {
            return None;
        }
        let GetTotal { query } = borsh::from_slice(&call.request).unwrap();
        let total = borsh::from_slice::<<GetTotal as Method>::Response>(response).unwrap().ok()?;
        let (round, hash) = (query.round, hash_bytes(&total.totals));
        assert!(round < open_round, "P0: the {party:?} released a total of the open round {round}");
        count_occurrence(format!("{:?} total", query.kind));
        let first_hash = *self.releases[party as usize].entry(query).or_insert(hash);
        assert!(
            may_be_wrong || hash == first_hash,
            "P0: the {party:?} released two values of a total of round {round}"
        );
        Some(round)
    }
}
