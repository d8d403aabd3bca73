# A lost shard regained released rows

**Found by** a tester that is a language model, on real processes, in its check of an earlier fix.

**How it showed.** A shard that returned to a version before a lower `assigned_rows` got back its released rows, so they took no seed, or gave a new track an old one's values.

**Cause.** The source's rows were taken as they were.

**Fix.** The rows that were released after the source are cleared. An export of 0.5.0 or earlier does not show which those are.

**Test.** `a_lost_shard_does_not_regain_the_rows_that_a_lower_boundary_has_released`.
