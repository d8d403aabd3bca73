# A recovery forgets an eviction

**Found by** a tester that is a language model.

**How it showed.** On real processes, an operator that was evicting old versions lost all its coordinators' disks. After `duet recover`, uploads stopped for 30 to 45 s.

**Cause.** Only the operator's own ledger holds the eviction, and the state that it adopts from the other operator does not. Repair fills the disks with the evicted versions,
and a new eviction starts from nothing, with one halving every 10 s. A restored ledger that adopts later blocks also ends its eviction, because
[the lost blocks may have ended it](eviction-deletes-last-copies.md).

**Open.** No fix was attempted. With the coordinators' disks lost, the eviction's size would have to come back from the workers, which changes the format of their records.

**Test.** `an_eviction_resumes_at_once_after_the_loss_of_all_coordinators_disks`, an expected failure.
