# A full worker exhausted its reserve

**Found by** a tester that is a language model, on real processes.

**How it showed.** One of three workers had a smaller disk. In 75 rounds after it became full, its reserve fell from 72 MB to 1 MB. When another worker was killed,
a sealed round with acked uploads was not published, and no eviction started.

**Cause.** A shard's owner always stored a copy, which was retained with its version. Nothing freed a reserve that a publication had used. An eviction waited for
every sealed round.

**Fix.**

- A full owner stores all copies on other workers if `copy_count` of them have space, and replaces one that is late. The choice of owners is unchanged, so a disk
  that fills within a round moves no shard's sum.
- After the publication, the primary moves the copies in a reserve to workers with space. Moving every copy of a full worker was rejected, because two nearly
  full workers would exchange copies without end.
- An eviction does not wait for a sealed round while a worker's writes fail for lack of space.

**Cost.** A full owner sends one more copy, and its copies are written in sequence. After a full worker registers, its copies of the three latest versions move.

**Open.** A copy stays in the reserve if moving it would lose a zone.

**Tests.** In the simulation, `a_full_worker_stores_no_new_shard_while_others_have_space` and `the_reserve_of_a_full_worker_is_freed_after_each_outage_of_another`.
In `duet-control`, `a_new_primary_moves_the_latest_versions_from_a_full_worker_and_never_back` and `a_sealed_round_defers_no_eviction_while_a_worker_is_out_of_space`.
