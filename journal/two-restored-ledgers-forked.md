# Two restored ledgers forked the chain

**Found by** the project's own records. A tester that is a language model showed it on real processes.

**How it showed.** Both operators' coordinators were restored from backups. They signed new blocks without an error, 7 acked uploads were in no list, and
their segments were deleted 30 s later.

**Cause.** Two old ledgers agree with each other, and nothing else knew of the acks.

**Fix.** A leader worker syncs the block's height to its disk before it sends an ack, and the primary passes that height to the other workers once a
second. Workers register with it. Below it the leader signs nothing, and adopts the helper's ledger if that is high enough. If the helper's primary
has not co-signed in its term either, the leader first waits for `copy_count` workers and 1.5 s. So an election at one operator takes no longer.

**Cost.** An ack waits for one more synced write, which concurrent acks share. A start of both operators takes 1.5 s longer. Workers have a new file.

**What remains.** If no replica has the acked block, the deployment stops and keeps the segments; it cannot list them again. If `copy_count` workers
without the record start more than 1.5 s before all that have it, the fork begins, and stops only if such a worker registers before the new chain has reached its height.

**Test.** `two_restored_ledgers_sign_nothing_until_one_has_every_acked_block` in `crates/duet/tests/cli/old_ledgers.rs`.

The tester's script still counts the 7 acks as unlisted, because it restores every replica. The leader now stops and names the missing block, and the 12 segment
files of each operator were still there after 30 s.
