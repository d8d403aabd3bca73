# The replay of a log of format 1 is inexact in two cases

**Found in** the project's own records ([ledger-rules.md](ledger-rules.md)). It has not been seen on a cluster, and is not fixed.

**Cause.** Format 1 logged commands without validation, and a commit holds only a signature.

- A helper's last entry that does not reproduce its header is either a block that it signed under other rules, or a deviating leader's proposal that it
  refused at the time. The bytes are the same, so no replay can tell them apart. Stopping would let a leader stop the helper for good. The helper goes on, and adopts the
  leader's checkpoint if the block was co-signed.
- A commit whose signature fits neither the pending block nor one that the replay has seen is either a divergence, or a repetition from before the snapshot. The
  snapshot has no earlier signatures. A later commit that fits would settle it, which has not been built. At the end of the log nothing can, and the leader stops, which loses nothing.

**Tests.** `a_helper_stops_if_only_its_last_block_of_format_1_diverges` and `a_commit_of_format_1_can_be_repeated_after_a_snapshot`, both expected to fail.
