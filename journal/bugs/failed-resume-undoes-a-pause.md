# A failed resume undoes a pause

**Found by** a tester, a language model, on real processes.

**How it showed.** A backup held a `duet resume` that no worker had stored. The coordinators were restored to an earlier backup, and a pause was confirmed. A restore of the
first backup then ended that pause.

**Cause.** Each of the two changes was made without the other, and `Settings::merge` let the ledger's copy win such a conflict.

**Fix.** Only a change of the primary's own term is known to be later than a worker's. Every other conflict resolves to the safe value: paused, draining, no approval,
and a rotated HPKE key in place of the initial one. The result has a new revision, so the workers take it too.

**Cost.** A resume, the end of a drain or an approval that conflicts with a worker's copy may have to be repeated.

**Tests.** `a_backup_with_a_failed_resume_does_not_undo_a_later_pause` and `concurrent_changes_resolve_to_a_pause_and_a_drain_unless_the_primary_made_one`.
