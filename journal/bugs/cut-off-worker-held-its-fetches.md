# A worker that was cut off held its fetches

**Found by** a tester that is a language model, on real processes.

**How it showed.** Behind a load balancer, fetches that began within a second of their worker's cut were refused only after 16 s, in 3 of 3 runs. The promise is 15 s.

**Cause.** A fetch in progress ended early only at a cordon, of which such a worker never hears. It waited out its call to the helper, although the worker already refused new fetches.

**Fix.** The condition that refuses a new fetch also ends those in progress.

**Test.** `a_worker_that_is_cut_off_ends_its_fetches` measures 4 s in 8 seeds, and 17 or 18 s without the fix.
