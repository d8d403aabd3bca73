# Replacing the coordinators' disks in turn lost the listings

**Found** by a tester that is a language model, on real processes.

**How it showed.** Each disk was replaced once all coordinators were ready. A fifth of 10 million listings were left, and 14 of 20 reinstalled phones counted twice.
With one replaced disk and a late network, the new primary answered "no listing" for everybody.

**Cause.** A table did not know that it was incomplete. It answered phones, its coordinator was ready, and another took a copy of it for complete.

**Fix.** A table [knows its coverage](../durable-listings.md). With a gap it answers nothing, and its coordinator is unready and impaired. A copy gains only its source's coverage.

**Test.** `a_coordinator_with_a_new_disk_is_not_ready_and_does_not_answer_before_it_has_all_listings`, `a_listing_that_no_log_has_outlasts_the_replacement_of_each_disk_in_turn`,
and the seeded simulation's `checkers/listings.rs`. The tester's script holds in both modes. It reports the size of the file, so it ran as a copy with the new file name.
