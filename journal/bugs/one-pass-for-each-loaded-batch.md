# A sealed round's batches took several passes on a slow worker

**Found by** the seeded simulation.

**How it showed.** After a rollback of the ledger, an operator's only evaluating worker had to evaluate three small batches again. Its kernels were
100 times slower, and the round was not published within 10 s.

**Cause.** In a sealed round a pass started as soon as one batch was loaded. The others needed a second pass, after one for new uploads.

**Fix.** Unless they fill a pass, the additions of a sealed round wait for the batches that are still loading. The accumulator is of no use without those.
The change gives that seed other faults, so the run that failed could not be repeated with it. It saves passes and bounds nothing. The bound is the [deadline of the first pass](first-pass-had-no-deadline.md).

**Cost.** A pass of fewer than 16 keys no longer overlaps with the loading of other batches.

**Test.** `the_small_batches_of_a_sealed_round_share_one_pass_although_they_load_at_different_times` in `duet-control`.
