# An attempted downgrade deleted the models

**Found by** a tester that is a language model, on real processes.

**How it showed.** Both operators started 0.2.2 on upgraded directories. Its workers ran, and deleted every delta within a minute. Workers of 0.4.0 marked them as damaged.

**Cause.** A delta has the name of its whole shard, and nothing in the directory told an earlier worker to exit. Its scrubber needs no coordinator.

**Fix.** Each release must fail on the first thing that it opens.

| Releases | Fail on |
|---|---|
| 0.3.0 to 0.5.0 | The owner file, which is renamed to `owner-v2-` in one step |
| Coordinators up to 0.2.2 | `lock`, which is now a directory |
| Workers up to 0.2.2 | The directory `.tmp-format-2` among the blobs, which they try to delete as a temporary file |

Moving the blobs to `blobs-v2-` and leaving a file under the old name would also work. But that takes two steps, between which an earlier release runs as an empty node,
and it breaks a directory that is a mount point or that a backup script names.

Garbage collection still deletes a base when no file on that worker names it. It did so here only after the deltas had been deleted from outside, and a base cannot bring those back.

**Cost.** The directory's version is 2.

**Test.** `the_deltas_ranges_statuses_and_listings_of_version_0_5_0_are_usable` repeats each release's first access. The tester's script ran the real 0.2.2 and 0.4.0 again, and every node exited.
