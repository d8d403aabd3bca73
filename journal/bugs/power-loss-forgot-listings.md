# A power loss after a snapshot forgot listings

**Found** by a tester that is a language model, on real processes with a file system that was shut down without a flush.

**How it showed.** All machines lost power 3 s after a Raft snapshot. 9 of 10 reinstalled phones then sent their ratings again, and counted twice.

**Cause.** The file of listings was never synced, because the Raft log would be replayed. A snapshot ends that replay.

**Fix.** A snapshot is stored only after the file is synced (`StateMachine::prepare_compaction`), and the file states [which rounds it covers](../durable-listings.md).

**Test.** `a_power_loss_after_a_snapshot_loses_no_listing` and `a_restart_from_a_snapshot_finds_the_rounds_that_the_file_lacks`. The tester's script now has 0 of 9.
