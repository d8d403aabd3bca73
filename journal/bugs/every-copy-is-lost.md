# The loss of every copy of a file stops publication

**Found** in the project's own records.

**How it shows.** After all four copies of a segment or of a shard of the latest model are lost, no further version is published.

**Cause.** Both operators have signed the round's list, and a version must be its predecessor plus exactly the listed uploads.

**Remedy.** The data cannot be recomputed, and the loss is beyond the three disks that are promised. Both administrators can [abandon it](../abandoning-lost-data.md).

**Test.** `publication_continues_after_every_copy_of_a_segment_is_lost`.
