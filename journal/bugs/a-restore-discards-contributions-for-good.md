# A restore discards contributions for good

**Found by** a tester that is a language model. It is open.

**How it shows.** Under the ranking rule, and in the rating rule's rare rows, a restore removes the contributions since its source, and no phone sends them again.

**Cause.** The operators hold only sums, so they cannot tell a row's good contributions from those that the restore is meant to remove. Only the phones can bring the good ones back.

**Why it is open.** A phone that returns to a row with few raters shows that it has rated that row: the row changes in a round that lists the phone, as it did in the discarded one, and two lists share few devices.
[Two fixes](raters-that-are-not-counted-again.md) repeated such contributions, and both were undone after a tester had named phones from them. No third was built.
Repeating only in frequent rows has the first of those leaks, because the row's count includes raters who do not return.

What can be undone is a restore by mistake: a restore of the version before it, while that is retained, or of its export, brings every lane back.

**Expected failure.** `a_phone_sends_again_what_a_restore_has_discarded`.
