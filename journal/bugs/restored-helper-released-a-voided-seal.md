# A restored helper released a voided seal

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper was restored to a backup whose last block held a seal that a pause had voided. The leader had since sealed that round with another list.
The operators recorded different releases, and publication stopped for good.

**Cause.** The helper compared only the number of the leader's open round.

**Fix.** It takes no seal for committed until it has co-signed a block in its term.

**Cost.** A new primary of the helper sums nothing before that block.

**Test.** `the_helper_takes_no_seal_for_committed_until_it_has_cosigned_a_block`.
