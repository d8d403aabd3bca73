# The reminder of a pause undid a resume

**Found by** a tester that is a language model, on real processes, in the fix of [restored-leader-sealed-during-its-pause.md](restored-leader-sealed-during-its-pause.md).

**How it showed.** All disks of an operator were restored to before its pause. It resumed while the link between the operators was cut, and lost its primary. When the link returned, it was paused again.

**Cause.** Only the primary's memory recorded that the resume was later than the reported pause.

**Fix.** The command adds a tombstone for that pause to the version vector, before the workers store it. The pause's own revision would also cover the earlier changes of its term, such as a drain that a worker has yet to bring.

**Cost.** One more commit, and 16 bytes in the settings, for each lost pause that a command supersedes.

**Still open.** A primary that never reaches the other operator in its term cannot name the pause, so its resume may have to be repeated. Such a resume looks like
[an earlier one in a backup](failed-resume-undoes-a-pause.md), which must not end the pause. The same holds if a worker brings the lost pause in a later term.

**Tests.** `a_resume_that_the_other_primary_missed_outlasts_a_failover` and `a_resume_supersedes_the_reported_pause_and_no_other_change`.
`a_resume_in_a_term_without_any_exchange_supersedes_a_lost_pause` is expected to fail.
