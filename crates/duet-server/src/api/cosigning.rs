//! Calls between the two operators' primaries, which keep their ledgers equal.

use duet_control::{Objection, PeerStatus};
use duet_ledger::{Checkpoint, CosignReply, Proposal};

use super::method::{PEER_COORDINATOR, WORKER, define_methods};

define_methods! {
    /// Helper: commits and signs the leader's next block. After an objection the leader calls [`ReplaceBlock`].
    Primary Cosign { proposal: Proposal } -> Result<CosignReply, Objection>, callers: [PEER_COORDINATOR];
    /// Helper: commits and signs `replacement`, unless a worker shows that a lost ledger held `original`, which is then signed again.
    Primary ReplaceBlock { original: Proposal, replacement: Proposal } -> CosignReply, callers: [PEER_COORDINATOR];
    /// Helper: exchanges the two primaries' states.
    Primary ExchangeStatus { status: PeerStatus } -> PeerStatus, callers: [PEER_COORDINATOR];
    /// Returns the number of co-signed blocks to an operator whose own ledger is lost or behind.
    Primary GetHeight {} -> u64, callers: [PEER_COORDINATOR];
    /// Helper: returns the co-signed state to a leader that is behind.
    Primary GetCheckpoint {} -> Checkpoint, callers: [PEER_COORDINATOR], bulk: true;
    /// Helper: adopts a later co-signed state. `pending` is the leader's next block, which the lost ledger may have held.
    Primary PutCheckpoint { checkpoint: Checkpoint, pending: Option<Proposal> } -> (), callers: [PEER_COORDINATOR], bulk: true;
    /// Helper: reports that the leader has committed `block`, and with it any version that it publishes.
    Primary ConfirmVersion { block: duet_ledger::AckedBlock } -> (), callers: [WORKER];
}
