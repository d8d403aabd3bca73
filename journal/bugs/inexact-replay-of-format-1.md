# The replay of a log of format 1 is inexact

**Found in** the project's own records ([ledger-rules.md](../ledger-rules.md)). It has not been seen on a cluster.

**Cause.** Format 1 logged commands without validation, and a commit holds only a signature.

## A commit that is repeated after a snapshot: fixed

A commit whose signature fits neither the pending block nor one that the replay has seen is either a divergence, or a repetition from before the snapshot,
which has no earlier signatures. The leader stopped at it.

**Fix.** The replay ignores that commit and lets the next entries decide. A commit that fits, or an adoption, shows a repetition. A proposal shows that the
leader had gone on, so the pending block has diverged, and the replica stops.

**Cost.** A divergence in the leader's last commit no longer stops it. It then has the state of a leader that was stopped just before that commit, whose pending block has no stored
header either, and it adopts the helper's checkpoint. A repeated commit still stops it if a repeated proposal follows while the same block is pending.

**Tests.** `a_commit_of_format_1_can_be_repeated_after_a_snapshot` and `a_leader_stops_at_the_proposal_after_a_block_of_format_1_that_diverges`.

## A divergence in the helper's last block: no safe fix

The helper of 0.2.2 logged any proposal of the next height, before it checked the signature or the header, and logged no result. Take a last entry that fails in today's replay.
Either the helper signed it and today's execution differs, or a faulty leader sent it and the helper refused it. Both histories leave the same bytes, so any replay treats them alike.

| Reaction | Result for the refused proposal |
|---|---|
| Stop | One bad proposal keeps all of the helper's coordinators from starting, at every start. |
| Stop only if the leader's signature is valid, or only if it is not | The same, because 0.2.2 logged both kinds. |
| Sign no other header for that body | A leader that computed a wrong header once is refused for good when it sends the right one. |

The helper therefore goes on from the block before, like one that is restored from a backup. It deletes nothing until it has co-signed a block, and adopts the leader's checkpoint
if the leader has committed the block. An unbound directory of another deployment is refused before the replay.

**Tests.** `a_helper_whose_log_of_format_1_ends_with_a_failed_entry_adopts_the_leaders_checkpoint` replays the recorded entries that 0.2.2 refused.
`a_helper_stops_if_only_its_last_block_of_format_1_diverges` is expected to fail.
