# Raters are not counted again

**Found by** a tester that is a language model. It is open.

**How it shows.** After a restore to a version before a track's first ratings, its row gets no contribution from those raters. After a change of parameters had expired 8 of 12 first uploads, the rater count stayed at 4.

**Cause.** A phone records that it is counted when it seals an upload, and only the mark of a reversal undoes that.

**A fix that was undone.** In commit eb9f9b4 the phone also recorded the row's count before its contribution, and counted itself again if a later count was no higher and the row was frequent.
Counts then returned. But a second tester showed that a restore could make one phone contribute alone: the row's rate counted all earlier raters, and only those who had seen the row
as frequent returned. With 30 rounds an epoch, the lists of two rounds left 2 of 900 phones. That leak is worse than a low count.

**Designs that were rejected,** by reasoning and not by measurement:

- Counting again after every rejection. A rejection is unsigned, so a leader could reject one phone's uploads at will, and read its rows from the count lanes of their rounds.
- Counting again until the row has the count that the phone saw last. That would bring back the forged counts that a restore is meant to remove.

**A second fix that was undone.** Commits 6dc6f47 to 64d4dc5 repeated a removed first contribution only with one round an epoch, where all lists should be equal, and treated cover alike.
Both tests passed. A tester that is a language model then showed two leaks on real processes with 1,001 phones:

- One phone missed the five rounds after a restore. Only 5 of about 4,900 rows with one rater stayed empty, and they included all 4 of its rare ratings.
- A repeated rating has the same residual, and repeated cover a new one. Their difference told them apart with an AUC of 0.74 to 0.78, against about 0.5 before.

The first leak does not depend on how a phone repeats: whoever returns to a rare row shows who has not.

**Expected failures.** `raters_count_themselves_again_after_a_restore_removes_them` and `raters_count_themselves_again_after_their_uploads_are_rejected`.
