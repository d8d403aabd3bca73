# A slow majority was not cordoned

**Found by** a reviewer that is a language model.

**How it showed.** Three of five workers took 30 s for each disk operation, and all stayed active.

**Cause.** Times were compared only with the median, which the majority sets.

**Fix.** A time is also late above both 10 s and 100 times the second shortest. The 10 s keep idle workers from having busy ones cordoned.

**Cost.** A majority that takes between 1 and 10 s stays active.

**Test.** `a_majority_of_slow_disks_is_cordoned_beside_enough_healthy_ones`.
