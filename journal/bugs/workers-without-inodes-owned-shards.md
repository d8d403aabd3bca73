# Workers without free inodes owned shards

**Found by** a reviewer that is a language model.

**How it showed.** In the seeded simulation, five such workers of seven delayed rounds beyond 10 s.

**Cause.** A shard's owner must write the release record and the shard. Both operators tried one failing owner after another.

**Fix.** The directory marks a worker whose writes fail for lack of space. It owns no shard while another worker can write, and is the last choice as the root of a vote.
It is not cordoned, so its copies still count.

**Cost.** The other workers build its shards. Reports and the directory have one more byte for each worker.

**Test.** `workers_without_free_inodes_delay_no_round`.
