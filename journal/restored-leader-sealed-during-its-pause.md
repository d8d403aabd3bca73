# A restored leader sealed a round during its own pause

**Found by** a tester that is a language model, on real processes.

**How it showed.** The leader's coordinators were restored to before a pause, and its workers started 20 s later. The open round was sealed at its deadline.

**Cause.** Only the helper waited for its workers' settings before it signed a seal or a change.

**Fix.** The leader waits in the same way before it sends such a block, and voids it if those settings forbid it.

**Cost.** Such a block holds up the ledger until the leader has workers.

**Still open.** A seal waits for one worker, which can have missed the pause. A restored ledger does not know which workers exist.
`a_restored_leader_seals_no_round_if_a_worker_that_missed_the_pause_starts_first` is expected to fail.

**Test.** `a_restored_leader_seals_no_round_before_its_workers_show_the_pause`.
