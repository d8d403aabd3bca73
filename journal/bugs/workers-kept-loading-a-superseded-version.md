# Workers kept loading a version whose serving shard was lost

**Found by** the seeded simulation, after an unrelated change had shifted its trace.

**How it showed.** All workers restarted without a serving shard of version 11, just before version 12 was published. They kept loading version 11, and nothing more was published, also after its abandonment.

**Cause.** A load ended only after two further versions, or one whose record had losses. The next round needed the widths of version 12, so neither came.

**Fix.** A load ends when a shard cannot be read from its holders and a later version is known. That replaces the test for losses.

**Test.** None is certain to reach that moment. `builds_of_intact_shards_continue_after_another_shard_is_abandoned` reached it with one seed.
