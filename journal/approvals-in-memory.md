# Approvals live only in memory

**Problem.** An approval was a setting in the ledger, so a restored ledger could hold one that had been withdrawn. Release 0.4.0 answered with witnesses: each approval
named up to 16 workers, a withdrawal had to reach every quorum of them, and a receipt told a worker's disk from an older backup. At least nine entries of this journal are
bugs of that mechanism. One stayed open: a worker that was restored to between the approval and its withdrawal had the receipt and lacked the withdrawal. No stored value
can close that gap, because a backup holds every stored value.

**Options.**

| Option | Result |
|---|---|
| Let approvals expire by a wall clock | A restore within the lifetime still revives one, and the ledger reads no wall clock. |
| Keep it in the primary's memory alone | Simplest, but every election drops it, and a primary also hands over for slow disks and links. |
| Keep it in the memory of a majority (chosen) | Outlasts elections and rolling restarts. A full restart drops it, which costs one repeated command. |

**Three designs of the majority that were wrong on paper.**

1. *Take the newest value among a majority of answers.* That needs memory that is not lost. If the two coordinators with the withdrawal restart, the third has the only
   value. A new primary therefore needs a majority that holds the approval itself, and an empty copy counts as a withdrawal.
2. *Let the primary push the approval to restarted coordinators.* A deposed primary, or a delayed message, could then rebuild a majority after the withdrawal. A write now
   names the tag that it has read, the primary confirms its Raft term between the read and the write, and a restart changes the tag.
3. *Skip a copy that already has the value.* A withdrawal that skipped an empty copy left its tag valid for a delayed write of the approval. A command always writes.

A withdrawal also commits an empty command first. The helper's commit of a block can time out and succeed later, and only a later log entry shows the outcome.
Answers count by process and not by address, because two addresses can reach one process while a name moves.

**Cost.** While an approval is pending, the primary reads each coordinator's copy five times a second. Otherwise it sends one read in each term. Approvals left the settings,
which every status to every worker carries. The witnesses, the receipts and the workers' disk IDs are deleted. A pending block of 0.3.0 with uploads and a change now
needs `duet resolve` at both operators, because no approval outlasts the upgrade.

**Tests.** `cli/approvals.rs` on real processes, `simulation/approvals.rs` with seeded crashes and partitions, and an exhaustive test of the majority rule for 1 to 7 coordinators.
