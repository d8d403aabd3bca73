# A failed resume undoes a pause

**Found by** a tester, a language model, on real processes.

**How it showed.** A backup held a `duet resume` that no worker had stored. The coordinators were restored to an earlier backup, and a pause was confirmed. A restore of the
first backup then ended that pause.

**Cause.** Each of the two changes was made without the other, and `Settings::merge` lets the ledger's copy win such a conflict.

**Fix.** None was tried.

**Test.** `a_backup_with_a_failed_resume_does_not_undo_a_later_pause`, which is expected to fail.
