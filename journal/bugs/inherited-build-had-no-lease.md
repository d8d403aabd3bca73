# A publication waited 20 s for a slow worker after a failover

**Found by** seed 1698 of the seeded simulation.

**How it showed.** A worker behind a link of 62 KB/s built a shard while the primary changed. Its stores timed out after 15 s, and so did the repairs that read from it. Two idle workers could have built the shard in a second.

**Cause.** A build's lease covers its stores, but only if this primary has started the build. The new primary got the builder's report, took the shard for built, and only repaired its copies.

**Fix.** A primary starts a reported build again on another worker, if it has never started it and the build lacks copies.
A first attempt started it on the same worker, to give it a lease. Without other builds to compare, that lease lasted 8 s, which was still too long.

**Test.** `a_new_primary_starts_a_build_again_only_if_its_second_copy_is_missing`.
