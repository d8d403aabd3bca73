# A worker's threads exceeded the memory that it accepted

**Found by** a tester that is a language model.

**How it showed.** A worker accepted 1,078 MiB for 1,000,000 rows under the ranking rule. Saturated, it took 1,305 MiB with 16 threads, and up to 2,032 with 64.

**Cause.** The formula had no term for threads, and the default was one for each core in each of five pools.

**Fix.** Each thread beyond two counts 24 MiB, also in `duet plan`. A worker runs [only as many as fit](../worker-threads-and-memory.md).

**Tests.** `the_threads_fit_the_memory_that_the_current_rule_leaves`, `the_range_the_threads_and_the_phones_fit_under_every_rule` and `the_planned_memory_includes_a_thread_for_each_core`.
