//! The names of the two operators in files, logs and output.

use duet_protocol::Party;
use serde::{Deserialize, Serialize};

/// Both operators, the leader first.
pub const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];

/// Returns `leader` or `helper`.
pub fn get_party_name(party: Party) -> &'static str {
    match party {
        Party::Leader => "leader",
        Party::Helper => "helper",
    }
}

/// Serializes a [`Party`] as its name, for `#[serde(with = "PartyName")]`.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Party", rename_all = "lowercase")]
pub enum PartyName {
    /// `leader`
    Leader,
    /// `helper`
    Helper,
}
