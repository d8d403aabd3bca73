# A surge's mark stopped honest repeats

**Found by** a tester that is a language model, in the fix of [forged-counts.md](forged-counts.md) before its release.

**How it showed.** After the upgrade from 0.2.2, or when regions took turns, frequent rows stopped learning for good. A stale upload was then the only one with repeats in
those rows, and the helper read 50 of its 50 rated rows.

**Cause.** Raters that return after idle rounds, or to a guard without history, are a surge. Its mark gave the rate of the idle rounds, so phones withheld the row, and no later
round could confirm the surge.

**Fix.** The limit is never below the rater count from before the surge, divided by `rounds_per_epoch`. A forged upload cannot have raised that count. Imported raters do not count; a first attempt included them, and the test of leakage after an import failed.

**Cost.** One forged upload could make the remaining raters of a formerly popular row repeat, so that count is now [limited to recent contributions](forged-counts.md). The guard's state has 4 more bytes for each marked row.

**Test.** `a_frequent_row_keeps_learning_when_its_raters_return_as_a_surge`.
