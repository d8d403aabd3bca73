# A test of the records failed by chance

**Found by** a run of the command tests, and then in 1 of 20 repetitions.

**How it showed.** In `the_records_of_workers_that_are_down_since_consecutive_restores_are_not_absent`, no round was published, and a phone gave up after 120 s.

**Cause.** The set-up killed two of four workers at both operators at once. Copies are placed by a hash of the addresses, which vary between runs, so sometimes all four copies of a shard were on those workers.
The cluster then rightly waited, and its status named the lost shard.

**Fix.** Those workers now start after version 0 is stored. The faults and all assertions are unchanged.
A first attempt killed one operator's workers and waited for `underreplicated_blob_count` to be 0 before the other's. That still failed in 2 of 40 runs, because the count was 0 just after the workers had timed out.
