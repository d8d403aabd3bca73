# A restored leader sealed a round during its own pause

**Found by** a tester that is a language model, on real processes.

**How it showed.** The leader's coordinators were restored to before a pause, and its workers started 20 s later. The open round was sealed at its deadline.

**Cause.** Only the helper waited for its workers' settings before it signed a seal or a change.

**Fix.** The leader waits in the same way before it sends such a block, and voids it if those settings forbid it.

A seal first waited for one worker, which could have missed the pause. It now waits for `copy_count`, which includes one with the pause if the operator has fewer than 2 × `copy_count` workers.

**Cost.** In a new term, such a block holds up the ledger until each operator has `copy_count` workers.

**Still open.** With more workers, `copy_count` that missed the pause can start first, and rounds continue until one with the pause registers.
Take 4 workers and `copy_count` = 2, and a pause that A and B confirm while C, D and the other operator are down. After a restore, C and D start. Every running node then has the
state that it would have after a restart with no pause and the loss of the disks of A and B, where rounds must continue. No rule keeps both promises, unless a pause needs more
workers than may be lost, or the other operator. A copy at the other operator would narrow the case, and was not tried.
`a_restored_leader_seals_no_round_if_copy_count_workers_that_missed_the_pause_start_first` is expected to fail.

**Tests.** `a_restored_leader_seals_no_round_before_its_workers_show_the_pause` and `a_restored_leader_seals_no_round_if_a_worker_that_missed_the_pause_starts_first`.
