# An agreement was lost with the helper's ledger

Seed 1151 of 2,000 failed with "two co-signed blocks have height 15". The helper had committed a block that agreed on a change and sealed a round. The
leader lost its quorum before it committed the signature, and the helper then lost every coordinator disk. It adopted the leader's state, no longer had the
approval, and signed the block's replacement.

In 0.4.0 the workers stored the approval, so the helper signed the same block again. That is also how a restore revived a withdrawn approval. A helper without
its ledger cannot tell "I signed this" from "my administrator withdrew it".

| Option | Why not |
|---|---|
| Sign again, on the strength of the endorsement in the block | The endorsement precedes any withdrawal, so this revives one. |
| Record the block on the workers before signing it | A withdrawal between that record and the signature is revived in the same way. |
| Wait for the administrator | No block is co-signed meanwhile, so all uploads stop. |

The replacement is the safe outcome, and `docs/design/changes.md` has always stated it. The voided block has no ack, and the helper sums no round before the leader has
committed its seal. So the checker was wrong: it took a block as final when the helper committed it.

It now takes a block that agrees on a change as final when the leader commits it, or when any later block exists. Before that, another block of its height is accepted only
from the helper, and only after the helper has lost its ledger. Every other block is final at the helper's commit, as before.

## Review

A language model that had not written the change agreed that the checker was wrong, and found the first version too lenient. The replacement must now be empty, the signatures, the
previous hash and the approvals are checked when the helper commits, and one loss of the ledger excuses one replacement. The round size and the copies of a block that is lost are still not checked.

It also found two defects by reading, both now fixed. The helper applied a lowered retention at its own commit, so it could delete versions on the strength of a block that was then replaced.
And its status called the change agreed at that point.

The helper's ledger now records whether its last block agrees on a change, and the leader proposes another block at once. The leader's status would prove the commit too, but
a helper that restarts in an outage would forget it, and show an agreed change as proposed again. A block that only agrees is no `AckedBlock`, so `ConfirmBlock` cannot name it.
The tests are in `voidable_agreement.rs`.
