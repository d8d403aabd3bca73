# An eviction left no room for a publication

**Found by** a tester that is a language model, on real processes.

**How it showed.** With about one version of free space after an eviction, phones were refused at each publication. The case had 68 acks in 150 s.

**Cause.** A version is written before it displaces the oldest, so the disks were full for a moment, and the refused phones were told to wait 5 s.
Only 10 s of full disks extended an eviction.

**Fix.** The scheduler records that the disks were full between two polls. An eviction in progress then takes another eighth of the versions.
The same case has 1,370 acks in 150 s, and no gap above 1 s. Each deletion still needs the other operator's confirmation.

**Cost.** More versions can be evicted: all those that only the other operator retains, if the uploads of each round fill the disks briefly.

**Test.** `disks_that_fill_between_two_polls_extend_an_eviction_but_start_none`.
