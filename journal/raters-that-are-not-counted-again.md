# Raters are not counted again

**Found by** a tester that is a language model. It is open, and no fix was tried.

**How it showed.** After a restore to a version before a track's first ratings, its row got no contribution from those raters. After a change of parameters had expired 8 of 12 first uploads, the rater count stayed at 4.

**Cause.** A phone records that it is counted when it seals an upload, and only the mark of a reversal undoes that. A rejection is unsigned, so a fix must not let it make a phone repeat a rare row.

**Expected failures.** `raters_count_themselves_again_after_a_restore_removes_them` and `raters_count_themselves_again_after_their_uploads_are_rejected`.
