# The helper's status shows a voidable version until its workers register

**Found by** a tester, a language model, on real processes. It is a regression of [workers-do-not-return-from-a-lost-version.md](workers-do-not-return-from-a-lost-version.md).

**How it showed.** An outage began between the helper's commit of version N+1 and the leader's next status. The helper restarted, its coordinators 4 s before its workers.
Its status showed N, N+1 and N. The last two answers were marked as unsynchronized.

**Cause.** Only the workers record that the leader has committed a block. A new primary without workers shows its whole ledger, and hides N+1 once they register.

**Fix.** None; the bug is open. Two designs were rejected without a trial. Hiding N+1 in that state makes the status decrease whenever the previous primary had shown it.
Showing it for the rest of the term makes the status decrease if the block is voided. A fix needs the confirmation in the helper's replicated log.

**Test.** `the_status_of_a_restarted_helper_does_not_decrease_when_its_workers_register` is expected to fail.
