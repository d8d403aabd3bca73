//! An administrator's commands.

use duet_ledger::{Change, RetainedModel, SignedModel};
use duet_protocol::{Digest, Round, SignedVersion, Version};

use super::method::{ADMIN, define_methods};
use crate::MemoryFault;

define_methods! {
    /// Returns the latest published version, confirmed by a quorum during the call.
    Primary GetHead {} -> Option<SignedVersion>, callers: [ADMIN];
    /// Returns the record and the manifest of a retained model.
    Primary GetManifest { version: Version } -> Option<SignedModel>, callers: [ADMIN];
    /// Returns the retained models, oldest first.
    Primary ListModels {} -> Vec<RetainedModel>, callers: [ADMIN];
    /// Changes a setting.
    Primary Configure { change: Change } -> (), callers: [ADMIN];
    /// Ends the drain of a worker that has stopped. It returns `false` and changes nothing while the worker may be running.
    Primary RemoveWorker { address: String } -> bool, callers: [ADMIN];
    /// Decides on the block `id`, which an earlier release may have acked and which this operator objects to.
    Primary ResolveBlock { id: Digest, resolution: duet_control::Resolution } -> (), callers: [ADMIN];
    /// Leader: continues the ledgers, although both are restored or empty.
    Primary ConfirmLedger {} -> (), callers: [ADMIN];
    /// Leader: seals `round` if it has the minimum size. It has no effect if that round is already sealed.
    Primary SealRound { round: Round } -> (), callers: [ADMIN];
    /// Replaces the simulated memory error, and returns how many bits have been flipped. Only a worker that was started for
    /// such tests has this method.
    Worker SetMemoryFault { fault: Option<MemoryFault> } -> u64, callers: [ADMIN];
    /// Returns the number of bits that a worker which allows memory faults has flipped.
    Worker CountBitFlips {} -> u64, callers: [ADMIN];
}
