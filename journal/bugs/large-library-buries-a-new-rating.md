# A large library buries a new rating

**Found by** a tester that is a language model, on real processes.

**How it showed.** Listeners with 1,200 ratings rated one more track after their first session. 3 to 8 of 12 phones had not sent it 330 sessions later.

**Cause.** The history records only the 296 ratings that a session selects. All others count as new in the next one, and the last such batch stays selected for good.

**Fix.** None yet. Each session should record every rated row, and reserve part of its selection for unsent ratings. That changes what `duet train` and `duet leakage` measure for such listeners.

**Test.** The expected failure `a_large_library_selects_its_newest_ratings`.
