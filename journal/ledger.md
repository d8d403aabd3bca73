# The two ledgers

## Problem

Two operators that do not trust each other's machines must agree on a list of 200,000 uploads a round, ack each one
within a fraction of a second, and never be stuck with different histories, whichever disks come back old or empty.

## When a block takes effect

Four orders were worked through on paper. Only the last was built.

1. *The leader applies a block when its Raft commits it, and effects wait for a co-signed height.* It pipelines, but
   every reader must compare heights, and the leader has no state at the co-signed height to hand to a helper that has lost
   its own. The helper would have to adopt a state on the leader's word.
2. *Two copies of the state on the leader.* This fixes that, for twice the memory and twice the execution.
3. *The helper commits first.* Two commits instead of three, but a deposed leader primary could advance the helper, and the
   helper's effects would again wait for a signature that comes later.
4. *One block in flight, executed without being applied.* `Chain::execute` returns a delta, and the chain changes only
   with both signatures. Nothing is gated by height, and either side's state is always one that both have signed.

The price of 4 is that blocks are serial: two leader commits, one helper commit and one round trip each. Blocks have no
small size limit, so this costs latency and not throughput. The ack goes out after the second commit.

## What is not in the ledger

Membership, blob locations, assignments and plans were going to be Raft state. They are all facts about workers, which
workers can report, so they live in the primary's memory instead, as chunk locations do in GFS. That removed a Raft write
for each batch on each side, the incarnation numbers of workers, and every question about what `duet recover` must
rebuild. It is safe because nothing trusts this state: a total is checked against the list's multiset hash, a blob against
its hash, and garbage stays garbage. The cost is that a new primary waits 1.5 s for workers to register before it
assigns work, although it acks uploads at once.

It also made numbered reduce plans unnecessary. A total with the right multiset hash is the same whichever plan produced
it, so finished shards survive a change of plan. An accumulator that overlaps another after a false timeout is discarded
rather than corrected by subtraction, which costs one worker's share of a round in a rare case and saves a second
evaluation path.

## Refusals that are true

"Refused" promises that the attempt will never be committed, but a submission can be delayed in the network and overtake
its own retry. The chain therefore counts only a segment's first submission. The same rule lets a segment be deleted as
soon as its round is published: waiting for its epoch to close would keep 30 s of uploads on disk.

## Sizes

Upload IDs are 16 bytes, as report IDs are in DAP. With 32 the deduplication window of 16 rounds would be 102 MB instead of
51. Only the device itself can search for two uploads with one ID, and evaluation is bound to the segment's hash, so it
could only cheat itself of an update.

Acks use a Merkle tree with 16 uploads in a leaf, and published lists use the same tree. An upload that is retried after
the ledger has forgotten it is acked with a path into its round's list, under the header that published the round, so
there is one proof format and one kind of signature.

## A round that fills the disks

The full-disk scenario stalled now and then: 1 of 16 parallel runs on 4 cores with 0.1.0, and 4 of 16 later. 24 runs on all cores
did not show it. The open round had 37 of its 40 uploads, and its 22 segments also held 18 that were declined or already published.
A segment is deleted whole, so the disks stayed full and the round could not grow until its deadline.

The leader now seals such a round after 40 s without a submission, which is longer than an unneeded segment lives. 16 of 16 runs
then passed, and `round-exceeds-disk.toml` provokes the case every time. A round below `min_round_size` still waits for more disk space.

## The rules in 0.5.0

Between the first commit and the third, the block is **pending**. The leader repairs and drains its files like those of the chain. The helper
refuses a valid block in four cases (`coordinator/review.rs`, `coordinator/cosigning.rs`, `coordinator/commands.rs`):

| The block | The helper |
|---|---|
| Names files that no worker of the helper has | Copies them from the leader, and refuses after 10 s in which both operators have workers. It tests a primary's first block, and any that follows 13 s without one. |
| Holds a change that the helper no longer approves | Refuses. |
| Ends the epoch in the first 10 s of the helper's primary | Refuses, unless it has just adopted the leader's checkpoint. The leader defers that entry once it knows of the new primary. |
| Takes uploads or seals a round during the helper's pause | Refuses, unless the seal is for an agreed change or a reversal. |

The leader then signs the block's **replacement**, an empty block of the same height. The helper commits one block for each height, so whichever
of the two it signs first is final, unless it loses its ledger before the leader has that signature. After a replacement the leader adopts the helper's state. An adoption keeps nothing of a voided block. A voided block has no ack, and its phones retry.
The leader's own pause voids a block in the same way. The helper sums a round only once the leader's status shows its seal, which can then no longer be voided.

Releases up to 0.3.0 acked uploads and served versions before the leader's commit, so their pending block may be acked or published if it has submissions or a publication. A pause or an early epoch is no objection to it.
With any other objection, either operator neither signs nor voids it until [its administrator decides](../docs/reference/operations.md#a-pending-block-of-an-earlier-release) (`cosigning/resolution.rs`).

The helper also acts on a publication only once its log shows that the leader has committed it, by the next block or by a confirmation. It logs one when the leader's status or a worker names that block.
Until then its workers serve the previous version, delete nothing and sum no later round, so the version can be built again. `duet status` and `duet model list` omit
that version, and a request for its record fails (`coordinator/finality.rs`). Version 0 is exempt, because it is the same in every chain.
A helper's worker that gets a fetch for such a version asks a leader's worker for it, records its block and reports that to its primary. If no primary announces the version within 1 s,
the worker loads it from the leader's workers (`worker/fetch/finality.rs`).

A restored helper may have signed the pending block before, or may lack a pause, and only its workers know. A new primary therefore waits for `copy_count`
workers before it voids or signs a seal. If a worker has released the block's list, the helper signs that block again and not its replacement.
If restores leave one ledger ending with a block and the other with its replacement, the helper adopts the leader's state. If a worker has recorded the helper's block, the leader adopts the helper's.
