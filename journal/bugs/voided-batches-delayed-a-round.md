# The batches of a voided block delayed their round

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper was restored to a backup whose last block, with uploads, had been voided. It adopted the leader's checkpoint, and `duet seal` then took 13 s. The result was correct.

**Cause.** The scheduler only appended the chain's batches, so it kept the voided ones. The sums failed their hash until the round was restarted after 12 s.

**Fix.** After each change of the chain's height the scheduler compares its batches with the chain's, and restarts a round that differs. The workers discard its accumulators.

**Cost.** One comparison of each unpublished batch for each block, which was not measured.

**Test.** `the_batches_of_a_voided_block_are_replaced_after_an_adoption` in `crates/duet-control/tests/control/scheduler.rs`.
