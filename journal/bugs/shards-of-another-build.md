# Shards of another build

**Found by** two testers that are language models.

**How it showed.** After a recovery that adopted an old ledger, version 3 was published a second time. It listed 10 other acked uploads, and had
the embeddings of the first version 3. And after an upgrade during a publication with noise, both operators signed a version whose shards had the old
noise and whose serving shards had the new: 80 of 256 fetched rows differed from the model. The audit passed both.

**Cause.** A shard's name holds its version and its hash, and nothing about its inputs. The scheduler took any stored shard of the next version, and
chose the shard, the serving shard and the reversal of an index separately, each by the order of hashes.

**Fix.** A builder reports each build as one value: its inputs, which now include the hash of the list, and all of its blobs. The scheduler takes
whole builds, and only those whose inputs are the chain's. Operators that disagree exchange builds too. A worker keeps its builds in memory and
reports them to a new primary. A file for each build was rejected: it would add a format and up to 512 synced files a round, to save a rebuild after two failures.

**Cost.** If a builder's process and the primary both end during one publication, that worker's shards are built again. The RPC messages changed.

**Tests.** `a_shard_counts_only_for_the_list_that_it_was_built_from` and `a_shard_and_its_serving_shard_come_from_one_build` in `duet-control`.
