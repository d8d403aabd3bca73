# A restored leader sealed a round during its own pause

**Found by** a tester that is a language model, on real processes.

**How it showed.** The leader's coordinators were restored to before a pause, and its workers started 20 s later. The open round was sealed at its deadline.

**Cause.** Only the helper waited for its workers' settings before it signed a seal or a change.

**Fix.** The leader waits in the same way before it sends such a block, and voids it if those settings forbid it.

A seal first waited for one worker, which could have missed the pause. It now waits for `copy_count`, which includes one with the pause if the operator has fewer than 2 × `copy_count` workers.

With more workers, `copy_count` that missed the pause can start first. Each primary therefore remembers the revision of the other's pause, and returns it in every status.
A primary whose settings lack that revision is paused until a worker brings it, or an administrator resumes. The reminder never enters the ledger, so it cannot undo a later `duet resume` that a worker brings.
The first version failed in 9 of 20 runs, because `duet pause` returned before the next status. It now waits up to 1.5 s for a reachable primary's reply, and so does `duet resume`.

**Cost.** In a new term, such a block holds up the ledger until each operator has `copy_count` workers, and a seal until the leader has the helper's status. A status has up to 51 more bytes.

**Still open.** If the other operator's primary has missed the pause too, or has changed during the restore, rounds continue until a worker with the pause registers.
Take 4 workers and `copy_count` = 2, and a pause that A and B confirm while C, D and the other operator are down. After a restore, C and D start. Every running node then has the
state that it would have after a restart with no pause and the loss of the disks of A and B, where rounds must continue. No rule keeps both promises, unless a pause needs more
workers than may be lost, or the other operator.
`a_restored_leader_seals_no_round_if_only_stopped_workers_know_the_pause` is expected to fail.

**Tests.** `a_restored_leader_seals_no_round_before_its_workers_show_the_pause`, `a_restored_leader_seals_no_round_if_a_worker_that_missed_the_pause_starts_first`,
`a_restored_leader_seals_no_round_if_copy_count_workers_that_missed_the_pause_start_first` and `a_pause_that_only_the_other_primary_knows_outlasts_failovers_and_ends_with_a_resume`.
