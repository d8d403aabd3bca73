# A lowered maximum overrode the minimum round size

**Found** by a tester that is a language model. After a round of 4,400 the minimum was 1,100. Both operators set `max_round_size` to 1,000, and the next round had 1,000 uploads.

**Cause.** The ledger caps the minimum at the maximum, because a round could otherwise never be sealed, and nothing compared the two at the approval.

**Fix.** Each operator's primary refuses to record an approval that lowers the maximum below the minimum, counting the open round as sealed.
Rounds can grow after the approval, so the execution rules repeat that test when the change is agreed, and seal the round before the change at no more than
four times the new maximum. Letting the minimum override the maximum was rejected, because an audit checks that no round exceeds it.

**Cost.** A maximum falls by at most a factor of four at once, and further only as the recent size decays. An approved change can wait for that, and `duet status` says so.

**Tests.** `a_maximum_below_the_minimum_is_not_approved`, `a_lowered_maximum_does_not_lower_the_minimum` and
`the_round_before_a_lowered_maximum_does_not_raise_the_minimum_above_it`.
