# Each new primary of the helper accepted one early epoch

**Found by** a tester that is a language model, on real processes.

**How it showed.** With a fast clock at the leader, an epoch ended at once after each change of the helper's primary.

**Cause.** The time of the last advance was only in the primary's memory, and a primary without one accepted any advance.

**Fix.** A new primary counts from the start of its term. Its status tells the leader to defer the advance meanwhile, and a block that already
holds one is voided, so uploads do not wait.

**Cost.** A change of the helper's primary lengthens one epoch by up to 10 s, as one of the leader's does. Whatever expires by epochs expires that much later.

**Test.** `a_new_primary_of_the_helper_accepts_no_early_epoch`.
