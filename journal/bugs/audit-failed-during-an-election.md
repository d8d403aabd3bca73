# An audit failed during an election

**Found by** a tester, which is a language model, as a lead. The test below confirmed it.

**How it showed.** `duet audit` exited with status 1, as for a violation, while an operator briefly answered 503.

**Cause.** It asked each worker only once.

**Fix.** It repeats a download for up to 20 s while the answer is `unavailable` or `overloaded`.

**Cost.** An audit during a longer outage fails 20 s later.

**Tests.** `an_audit_outlasts_a_restart_of_the_coordinators`.
