# Raters were not counted again

**Found by** a tester that is a language model. It is open in part.

**How it showed.** After a restore to a version before a track's first ratings, its row got no contribution from those raters. After a change of parameters had expired 8 of 12 first uploads, the rater count stayed at 4.

**Cause.** A phone recorded that it was counted when it sealed an upload, and only the mark of a reversal undid that.

**Fix.** The phone also records the row's count before its contribution, and whether that had an ack. A count that is no higher after an ack shows that the phone was removed. Without an ack, the evidence is a rate that
the count does not explain. [Privacy](../docs/privacy.md#lost-first-contributions) has the rules.

**Designs that were rejected,** by reasoning and not by measurement:

- Counting again after every rejection. A leader could reject one phone's uploads at will, and read its rows from the count lanes of their rounds.
- Counting again until the row has the count that the phone saw last. That would bring back the forged counts that a restore is meant to remove.
- Counting again in the first session after a restore. With several rounds an epoch, the first phones would raise the count and hide the restore from later ones.

**Cost.** 6 more bytes of state for each rated row, in format 4. With several rounds an epoch, a removed rater makes one contribution without a step.

**What stays open.** A rare row is not sent again after a rejection, nor after a restore if an epoch has several rounds, because the lists of the two rounds would name the phone. For the same reason a row can stay
short of up to 7 raters for each round of an epoch. Phones that return late miss a restore. Proof of a rejection would need both operators' signatures, and would cover only rejections.
`the_raters_of_a_rare_row_count_themselves_again` is the expected failure.

**Tests.** `raters_count_themselves_again_after_a_restore_removes_them`, `exactly_the_raters_that_a_restore_removes_count_themselves_again` and `raters_count_themselves_again_after_their_uploads_are_rejected`.
The limits on disclosure have `a_restore_makes_no_rater_repeat_a_rare_row_while_the_lists_vary`, `the_only_rater_that_a_restore_removes_does_not_count_itself_again_while_the_lists_vary`,
`a_rejection_makes_no_rater_repeat_a_rare_row` and `false_rejections_count_a_phone_again_only_once_and_only_in_a_row_that_lacks_raters`.
