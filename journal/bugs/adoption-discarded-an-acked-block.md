# An intact ledger adopted a longer branch without its acks

**Found by** a tester that is a language model, on real processes.

**How it showed.** Both operators were restored while idle, which lost nothing, and uploads were acked. The helper was then restored to a later backup of the branch that
both had left. The leader adopted that branch, and so overwrote the only ledger with the acks.

**Cause.** An adoption compared heights, signatures and releases, but not the acked blocks.

**Fix.** Either operator refuses a checkpoint that lacks an acked block of its own ledger.

**Cost.** The deployment waits until the operator with the wrong branch runs `duet recover` on empty directories, because no ledger adopts a shorter one.

**Test.** `a_ledger_with_an_ack_does_not_adopt_a_longer_branch_without_it`.
