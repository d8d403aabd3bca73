# Neither primary handed over when both were cut off

**Found by** a tester that is a language model.

**How it showed.** Each primary was cut from all nodes of the other operator. The followers kept their links, and no upload was acked in 60 s.

**Cause.** A coordinator counted as reaching the other operator only through that operator's primary, which nobody reached. So no follower looked better.

**Fix.** A coordinator's fitness also says whether it reaches any coordinator of the other operator. That decides where nobody reaches the primary.

**Cost.** One more byte in `GetFitness`.

**Test.** `two_primaries_that_are_cut_from_the_other_operator_both_hand_over` in `duet-control`.
The tester's script passes with the fix.
