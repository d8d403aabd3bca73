# The helper's status showed a voidable version until its workers registered

**Found by** a tester, a language model, on real processes. It is a regression of [workers-do-not-return-from-a-lost-version.md](workers-do-not-return-from-a-lost-version.md).

**How it showed.** An outage began between the helper's commit of version N+1 and the leader's next status. The helper restarted, its coordinators 4 s before its workers.
Its status showed N, N+1 and N. The last two answers were marked as unsynchronized.

**Cause.** Only the workers recorded that the leader had committed a block. A new primary without workers showed its whole ledger, and hid N+1 once they registered.

**Fix.** The helper logs `Command::ConfirmBlock` once the leader or a worker reports the block. Its answers and its scheduler follow only the log, so every primary of that ledger agrees with its predecessor.
Two designs without a log entry were rejected without a trial. Hiding N+1 until the workers register makes the status decrease whenever the previous primary had shown it.
Showing it for the rest of the term makes the status decrease if the block is voided.

**Cost.** Ledger format 3 has one more command, and one more field in its snapshot. The helper makes up to one more Raft commit for each publication, and its workers load the version later by that commit.

**Tests.** In `crates/duet-server/tests/simulation/pending_block.rs`: `the_status_of_a_restarted_helper_does_not_decrease_when_its_workers_register` and
`a_restarted_helper_without_workers_shows_a_version_that_a_relay_has_confirmed`.
In one run of the tester's script with late workers, the helper's status stayed at N.
