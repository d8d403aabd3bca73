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

**Expected failures.** `raters_count_themselves_again_after_a_restore_removes_them` and `raters_count_themselves_again_after_their_uploads_are_rejected`.
