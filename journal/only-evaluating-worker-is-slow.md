# A slow worker that is the only evaluating one delays rounds

**Found by** a language model, in seed 23 of the simulation, after [another fix](helper-status-shows-a-voidable-version.md) had changed that seed's schedule.

**How it showed.** The leader had three serving workers and one evaluating worker, whose kernels became 100 times as slow. A round was unpublished 10 s after its seal.
With the slowdown set to 1 instead of 100, the same seed published it after 1.5 s. The test below exceeded 10 s in 6 of 7 seeds before that other fix, with 13.8 to 18.8 s.

**Cause.** By the code, the deadlines compare a worker with its peers. Without one, the limit of a first pass is 8 s. A further pass is repeated only after 30 s, and only on another evaluating worker.

**Fix.** None was tried; the bug is open.

**Test.** `a_slow_worker_that_is_the_only_evaluating_one_delays_no_round` is expected to fail.
