# A slow worker that is the only evaluating one delayed rounds

**Found by** a language model, in seed 23 of the simulation, after [another fix](helper-status-shows-a-voidable-version.md) had changed that seed's schedule.

**How it showed.** The leader had three serving workers and one evaluating worker, whose kernels became 100 times as slow. A round was unpublished 10 s after its seal.
With the slowdown set to 1 instead of 100, the same seed published it after 1.5 s. The test below exceeded 10 s in 6 of 7 seeds before that other fix, with 13.8 to 18.8 s.

**Cause.** The deadlines compare a worker with its peers. Without one, the limit of each wait for a batch was 8 s, and grew as the worker's own rate fell.
A further pass was repeated only after 30 s, and only on another evaluating worker. The subtractions after a worker's last batch had no deadline at all, with or without peers.

**Fix.** A worker reports when its accumulator awaits a subtraction, and that wait has a deadline. Where no peer has been timed, the limit for a subtraction or for the only
evaluating worker is 2 s plus the estimate from the rate. If only one worker has a rate, its peak counts. The repetition then times a peer, which sets the limit of later rounds.
A late subtraction is never the second delay that cordons a worker. The only part of a further pass is repeated once by the same estimate, on a serving worker if only one evaluates.

In the test below the longest publication took 8.1 to 16.0 s before the fix, above 10 s in 19 of 20 seeds. It now takes 2.6 to 4.1 s in 40 seeds.

**Cost.** The RPC has two more events. An operator whose passes are all long repeats a share to find that out. With 100 times slower kernels on all workers, or with passes of 3 s,
it did so 1 to 3 times in 90 s and cordoned nobody as slow, in 20 seeds of each. A single part that exceeds its estimate runs twice.

**Still open.** A single part that stalls on two workers reaches a third after 60 s. Builds, and several parts, still wait 30 s while fewer than half have finished.
The fix was not run on real processes. The simulation measures no rates, and no test covers the peak rate.

**Test.** `a_slow_worker_that_is_the_only_evaluating_one_delays_no_round`, `a_worker_loses_its_accumulator_only_if_its_subtraction_does_not_end` and
`the_only_part_of_a_pass_is_repeated_early`. `a_uniformly_slow_operator_with_one_evaluating_worker_cordons_nobody` and `long_passes_of_the_only_evaluating_worker_cordon_nobody` guard against false cordons.
`a_part_that_two_workers_do_not_end_starts_on_a_third_in_time` and `a_build_without_a_finished_peer_is_repeated_in_time` are expected to fail.
