# An unsent upload of 0.4.0 lost its rating

**Found by** a tester that is a language model, on real processes.

**How it showed.** The upload expired in the upgrade, and the row's count stayed 0 through 8 more sessions.

**Cause.** The migration could undo only the rows that were new in the interrupted session.

**Fix.** It also undoes a row that this session has counted, whose role names the session's own version.

**Test.** `an_outbox_of_0_4_0_restores_an_older_rating_that_it_has_counted`.
