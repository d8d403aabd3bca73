# A restored approval was used before its withdrawal was known

**Found by** a tester that is a language model, in the fix of [lost-pause.md](lost-pause.md).

**How it showed.** The helper withdrew a change. Its coordinators were restored and started before its workers, and the change was published.

**Cause.** A primary took its settings for complete after 1.5 s without any worker.

**Fix.** It endorses a change only once `copy_count` workers have registered, and the others have had the time to. No timeout ends that wait.

**Cost.** A change of parameters is not agreed while an operator has fewer than `copy_count` workers. It could not be published then either.

**Test.** `a_restored_approval_is_not_used_before_the_workers_show_its_withdrawal`.
