# A reversal cancels honest contributions to its rows

**Found** in the project's own records. It is open in part.

**How it shows.** One faulty upload makes up to 304 rows fail, and every contribution to them in that round is cancelled. Any device can do that.

**What is kept now.** A reversal used to cancel up to seven rounds of a row, and now cancels only the one that fails. A phone that was counted in that round counts itself again on a frequent row.

**Why the rest cannot be separated.** The operators have the sum `h + f` of the honest and the faulty values modulo 2^32. Any `f` can be uploaded, so every `h` is consistent with
that sum, in every lane. Keeping the lanes that pass would keep their forged counts too.

Summing parts of the round's list would isolate the faulty upload after about 10 halvings. But the last parts hold a few uploads, so one operator with one phone of its own could read
other phones' values in rows of its choice. The minimum size of a round exists to prevent that. Sending a cancelled rare row again lets anyone who causes reversals make a phone repeat it until
the lists name the phone. What remains is a proof with each upload that its values are bounded, which is a new protocol, and larger than the upload.

**Tests.** `a_reversal_cancels_only_the_failed_round`, and the expected failure `a_reversal_keeps_the_honest_contributions_of_its_round`.
