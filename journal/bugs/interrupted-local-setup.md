# An interrupted setup left a directory that never started

**Found by** a tester that is a language model, on real processes.

**How it showed.** After `duet local` was killed during its first start, every later one failed with `is already initialized`.

**Cause.** Without `layout.json`, which it writes after the stores, it initialized every store again.

**Fix.** It skips the stores that exist. Each is created atomically. A second tester showed that a start with another `--coordinators` then kept stores of the wrong group size for good.
The configuration, which fixes that size, is now written before the first store.

**Tests.** `a_setup_that_was_interrupted_before_the_layout_file_continues` and `an_interrupted_setup_refuses_another_coordinator_count_and_continues_with_its_own`.
