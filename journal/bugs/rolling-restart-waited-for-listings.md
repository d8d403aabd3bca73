# Sessions waited for a primary that loaded its listings

**Found** while the table was built, for one restart. A tester that is a language model showed that the documented rolling restart always causes it.

**How it showed.** A rolling restart stopped all sessions for 19 s at 10 million subjects, and for over 75 s at 40 million.

**Cause.** Readiness and the choice of the primary ignored the table, so all three coordinators loaded at once.

**Fix.** A coordinator that loads is unready, and as the primary it hands over after 1 s. The load itself is [faster](../durable-listings.md#measurements).
If all of an operator's coordinators start together, sessions still wait for the first load.

**Test.** `an_impaired_primary_hands_over_once_and_soon`, and `a_restart_from_a_snapshot_finds_the_rounds_that_the_file_lacks` for a table that is not loaded.
The tester's script needs a cluster that is prepared by hand, so the measurement repeats its steps in another script.
