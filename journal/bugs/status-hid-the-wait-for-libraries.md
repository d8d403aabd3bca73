# The status hid the wait for libraries

**Found by** a tester that is a language model, on real processes, in its check of an earlier fix.

**How it showed.** `duet status` said "Accepting uploads" while a round refused every upload without a library.

**Cause.** The headline had no such cause.

**Fix.** It names the wait.

**Test.** `the_reserve_completes_a_round_that_fills_with_returning_phones` covers the ledger's state, and none the headline.
