# A deleted rating was trained on

**Found by** a tester that is a language model, on real processes.

**How it showed.** A session waited for an unreachable worker, and the app removed a rating through `set_ratings`. 20 s later the session sent that row.

**Cause.** The bindings read the ratings once, before all of the session's waits.

**Fix.** The session reads them again just before it trains, under the upload's delay, and omits the removed ones.

**Test.** `a_rating_that_is_deleted_after_the_fetch_is_not_sent`.
