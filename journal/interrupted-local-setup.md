# An interrupted setup left a directory that never started

**Found by** a tester that is a language model, on real processes.

**How it showed.** After `duet local` was killed during its first start, every later one failed with `is already initialized`.

**Cause.** Without `layout.json`, which it writes after the stores, it initialized every store again.

**Fix.** It skips the stores that exist. Each is created atomically.

**Test.** `a_setup_that_was_interrupted_before_the_layout_file_continues`.
