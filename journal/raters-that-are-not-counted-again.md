# Raters are not counted again

**Found by** a tester that is a language model. **It is fixed for one round an epoch,** and open otherwise.

**How it shows.** After a restore to a version before a track's first ratings, its row gets no contribution from those raters. After a change of parameters had expired 8 of 12 first uploads, the rater count stayed at 4.

**Cause.** A phone records that it is counted when it seals an upload, and only the mark of a reversal undid that.

**Fix.** With one round an epoch all lists are equal, so they cannot name a phone. The phone records the row's count before its first contribution, and whether the upload was acked.

- After an ack, a count that is no higher proves that the contribution is gone, and the phone sends it again as after a reversal.
- Without an ack it sends no further contribution. If the row has more contributions in a round than raters, which is public, a repeat that the phone makes anyway counts it, once.
- Cover rows do the same, also after a reversal. Otherwise the returning counts would show which contributions were ratings.

The new tests found three more ways in which a restored row with two raters stopped. Its mark rounded their rate to below 2. That rate fell while they returned. And a rater who returned alone
lowered the row's rate limit to 1, so that the second one repeated alone.

**Cost.** The phone's state has 6 more bytes for each rated row that counts it, and 14 for each cover row.

**What is left.** With several rounds an epoch, a second contribution to a rare row is the leak described below. With one round, a phone stays uncounted if others raise the count before its next
fetch of the row. A row that rejections have left with fewer than two raters waits for new raters or cover.

**A fix that was undone.** In commit eb9f9b4 the phone also recorded the row's count before its contribution, and counted itself again if a later count was no higher and the row was frequent.
Counts then returned. But a second tester showed that a restore could make one phone contribute alone: the row's rate counted all earlier raters, and only those who had seen the row
as frequent returned. With 30 rounds an epoch, the lists of two rounds left 2 of 900 phones. That leak is worse than a low count.

**Designs that were rejected,** by reasoning and not by measurement:

- Counting again after every rejection. A rejection is unsigned, so a leader could reject one phone's uploads at will, and read its rows from the count lanes of their rounds.
- Counting again until the row has the count that the phone saw last. That would bring back the forged counts that a restore is meant to remove.

**Tests.** `raters_count_themselves_again_after_a_restore_removes_them`, `raters_count_themselves_again_after_their_uploads_are_rejected`, `only_the_raters_that_a_restore_removes_count_themselves_again`,
`cover_returns_after_a_restore_as_ratings_do`, `raters_who_return_one_by_one_after_a_restore_repeat_together` and `rejections_make_no_rater_repeat_a_rare_row_or_raise_a_correct_count`.
The expected failure is `raters_count_themselves_again_with_several_rounds_an_epoch`.
