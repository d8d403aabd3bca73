# A split between two large zones was never detected

**Found by** a tester that is a language model.

**How it showed.** With 9 or more workers in each of two zones, a cut between the zones stopped all acks and publications. Every worker stayed active.

**Cause.** A worker accuses another only if a proxy answers that it cannot reach it either. Proxies were taken from the 8 neighbors, which are in other
zones where possible, so all were across the split.

**Fix.** A search also asks one worker of the caller's zone.

**Cost.** One more ping in each search for a route.

**Test.** `a_worker_across_a_split_between_two_large_zones_is_reported` in `duet-server`.
The tester's script passes with the fix.
