# A confirmation by a relayed fetch was not recorded

**Found by** a reviewer, a language model, in the first fix of [withheld-version-stalled-fetches.md](withheld-version-stalled-fetches.md). It was shown only in the simulation.

**How it showed.** In an outage, a relayed fetch confirmed version N+1, so the helper served it and could delete the segments of round N. After a restore of the helper's coordinators,
its workers did not report the block that had published N+1.

**Cause.** `ConfirmVersion` named a version, which the primary kept in memory and passed to no worker's record. By the code, the leader's workers still held that record, and no replay depended on it.
If the leader had lost every disk too, nothing would have stopped an old ledger from continuing without a version that phones had seen, and without the segments to build it again.

**Fix.** `ConfirmVersion` names the block, which the helper's worker gets from a worker of the leader and stores. The primary treats it like a block in the leader's status:
it [logs the confirmation](helper-status-shows-a-voidable-version.md), and sends the record to all workers together with the version.

**Cost.** The request of `ConfirmVersion` has changed within RPC 3.

**Test.** `the_helpers_workers_record_a_publication_that_a_relay_has_confirmed` in `crates/duet-server/tests/simulation/pending_block.rs`.
