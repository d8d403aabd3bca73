# A pause voided an ack of an earlier release

**Found by** a tester that is a language model, on real processes.

**How it showed.** 0.2.2 or 0.3.0 was stopped just after an ack, and upgraded. The helper's coordinators were recovered, and the leader paused before they returned.
In 8 of 8 runs with slow writes, `duet audit --ack` then found the upload in no list.

**Cause.** A pending block may be voided, because no ack precedes the leader's commit. That holds only under rules 3. The earlier releases acked first.

**Fix.** A block of earlier rules that has submissions is signed in spite of a pause, and waits for its epoch instead of being voided.
A second tester lost the ack without a pause, by starting the holders of its segment 20 s late, and in a block with an approved change, because approvals
of 0.3.0 have no witnesses. Such a block now needs only the approval in the ledger.

Two objections remain: missing files, and a change that an operator does not approve. Neither can be decided automatically. A helper that is restored to just before the
block has the ledger of one that never signed it, and earlier releases did not record withdrawals, so a lost approval looks like a withdrawn one. The operator that objects
therefore neither signs nor voids the block. Its status shows the block, and the ledger continues when the files arrive or its administrator runs `duet resolve`.
Each operator resolves only its own objection, so neither can apply a change alone. The leader needs no decision if the helper's ledger has the block.

A replacement that keeps the submissions and drops the change is not enough. A change takes an empty open round, so without it the uploads would be in another round than their acks name.

**Cost.** Such a block can add uploads during a pause, until the ledger has its first block of rules 3. Its change is published if a restore has revived the withdrawn approval.
With one of the two objections the ledger stops until an administrator decides, also if the block was never acked. The RPC messages have one more method and two more fields.

**Tests.** `a_pause_voids_no_block_that_an_earlier_release_may_have_acked`, `a_lost_approval_voids_no_block_that_an_earlier_release_may_have_acked`, and the three whose names start with
`a_block_that_an_earlier_release_may_have_acked`. `crates/duet/tests/cli/earlier_blocks.rs` starts real processes on the files of 0.3.0.

On real processes, 0.3.0 acked an upload in a block with a change. The leader's ledger was then returned to before its commit, and the helper's to before its approval.
The ack was lost in 3 of 3 runs before the fix, and in none of 3 after it and `duet resolve --approve`.
