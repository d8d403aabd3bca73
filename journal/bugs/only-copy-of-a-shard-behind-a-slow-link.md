# The only copy of a new shard was behind a slow link

**How it showed.** Seeds 99 and 1346 of commit 4eab25a9: a round stayed unpublished for 10 s after one worker's card had dropped to 2 and 0.5 Mbit/s.

**Cause.** The slow worker built a shard and stored its own copy, which ended its lease. Its hedged stores and the reads of the repairs then all shared its card,
so each further attempt delayed the others. In seed 1346 nothing else was transferred, so the lease of transfers had no rate with which to compare.

**Fix.** The lease of a build lasts until the shard has `copy_count` copies, and an idle worker then builds it again. Seed 1346 keeps its fault and its seal at the
same times, and publishes that round after 4.7 s.

**Rejected by reasoning.** A repair from the other operator's copy needs that operator to have finished, and sends whole shards over the link between them.

**Test.** `a_build_is_repeated_only_if_its_second_copy_is_late`.
