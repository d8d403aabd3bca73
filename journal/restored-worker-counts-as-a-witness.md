# A restored worker counts as a witness

**Found by** a tester, a language model, on real processes.

**How it showed.** Two of four workers missed a successful withdrawal, and a third was restored from a backup that preceded the approval. The coordinators were restored,
the fourth worker started late, and the withdrawn change was published.

**Cause.** The backup has the same `DiskId`, but not the withdrawal.

**Fix.** None; the bug is open. Counting only workers whose copy includes the approval was considered, but not implemented. An [intact worker that missed the approval](intact-witnesses-were-removed.md)
has the same disk contents, so it would no longer count. The restored worker would also receive the approval from the restored primary, and count at its next registration.

**Test.** `a_worker_that_is_restored_to_before_the_approval_is_no_witness`, which is expected to fail.
