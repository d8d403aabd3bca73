# A withdrawal missed an approval that only stopped workers knew

**Found by** a tester, a language model.

**How it showed.** The coordinators were restored to a backup from before an approval, and no worker ran. `duet withdraw` said `no pending approval`, and the approval
returned when the workers started.

**Cause.** The command judged by the ledger's settings. `duet drain --cancel` and `duet remove` did the same.

**Fix.** `duet withdraw` always commits a new revision, which [wins the merge](failed-resume-undoes-a-pause.md) with an unknown approval. It says `no pending approval` only once
`copy_count` workers have stored that. With fewer than `copy_count` workers, the other two commands say that the ledger may be out of date.

**Cost.** A withdrawal with nothing to withdraw takes a commit and a write on the workers.

**Limit.** If `copy_count` workers that missed a drain start first, those two commands still say `is not being drained`, and the drain returns with the other workers.

**Test.** `a_withdrawal_ends_an_approval_that_only_stopped_workers_know`.
