# Evictions stalled uploads again and again

**Found by** a tester that is a language model, on real processes. It was a regression of [unequal-retention-halved-the-copies.md](unequal-retention-halved-the-copies.md).

**How it showed.** The helper had room for 14 models, and the leader retained 100. Uploads stopped for 13 to 18 s after every 6 or 7 versions.

**Cause.** An eviction ended at a fixed version, so new versions filled the disks again.

**Fix.** Until the hourly attempt to copy the evicted versions, each new version displaces the oldest. The ledger does that at each publication.
A first attempt did it in the primary's poll, every 5 s, which the tester's short rounds outran.

**Test.** `new_versions_displace_the_oldest_after_an_eviction`. The tester's script then had one eviction in 478 versions.
