# Both operators signed a shard with the same flipped bit

**Found by** the independent check of [verification.md](../verification.md), which a language model wrote.

**How it showed.** One builder at each operator flipped the same bit of its shards, and the wrong version was co-signed.

**Cause.** Totals had checksums and stored files had hashes, but only the comparison of the operators' hashes covered a shard between the two.

**Fix.** A builder adds up a linear fingerprint of the base's bytes, the operator updates and the verified changes. After it has hashed the shard, it
computes the fingerprint of those bytes. If the two differ it reports the build and stores nothing. The scheduler then builds the shard elsewhere, as it does for any
build without copies, and the publication names the builder. Failing the task would have hidden the cause, and a new event would have been a second way to name a builder.

**Not covered.** The serving rows and version 0 are not linear in their inputs, so the comparison of hashes still protects them alone.

**Cost.** Three multiplications a lane in each build. The time was not measured.

**Test.** `the_same_flipped_bit_in_both_operators_shards_is_not_published`, on a real cluster. The campaign's `flip-shard-at-both-builders` makes the flip persistent, and passed 2 of 2 runs.
