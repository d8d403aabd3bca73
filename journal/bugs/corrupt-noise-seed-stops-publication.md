# A flipped bit in a worker's noise seed stops publication

**Found by** a tester, a language model, on real processes.

**How it shows.** After one targeted bit of `noise_seed` was flipped in the leader's worker with the lowest ID, nothing was published in the 150 s observed, and phones got 429.
The worker stayed active, and `duet status` did not name it. Its restart ended the stall. With the flip in the helper's worker with the highest ID, the longest gap was 2.4 s.
No data was lost, and no answer was wrong.

**Cause.** A worker keeps the secrets of its first registration, and derives the multiset key from `noise_seed`. Each of its accumulators then fails `verify_accumulator`.
The primary frees the batches on `AccumulatorLost` and counts no failure. `find_shortest_queue` breaks ties by ID, so the same worker gets them again, and it is never late.

**Fix.** `WorkerSecrets` has a checksum, which the worker verifies at each use and before each report. Damaged secrets end its session, and the next registration replaces them.

**Cost.** Four hashes for each use.

**Test.** `a_worker_with_a_corrupt_noise_seed_does_not_stop_publication` flips the bit in the response to the first registration. Without the fix, a sealed round waited
for 93 to 114 s of a run of 120 s with seeds 0 to 19.
