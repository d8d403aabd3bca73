# An open round that exhausted the inodes was never published

**Found by** a tester that is a language model.

**How it showed.** On real processes, one operator's workers had file systems with 70 inodes and 397 MB free. The open round's segments took the last
inodes. The round was sealed, and its shards and list failed with `ENOSPC`, so the segments that its publication would free stayed.

**Cause.** The reserve counted only bytes. A lack of inodes made a worker full only after a write had failed.

**Fix.** A worker is also full while it has at most 5,123 free inodes: the files of three versions with 512 shards each, 256 segments in progress, and 256
other files. At most 256 segments are written at once. A file system that reports 0 total or 0 free inodes counts as having no limit until a write fails.

With 70 inodes beyond the reserve at the helper, and then at the leader, real processes acked 121 and 127 uploads, refused further ones, published the round within 48 s of their start, and resumed.

**Cost.** A file system with at most 5,123 free inodes takes no uploads, whatever the size of the catalog.

**Tests.** `an_open_round_is_published_if_inodes_run_out` and `a_burst_of_small_segments_leaves_inodes_for_three_versions_of_the_largest_catalog`
fail without the fix. Also `a_file_system_that_reports_zero_inodes_has_no_inode_limit`.

A quota that the file system does not report has [the same effect](unreported-quota-stops-publication.md).
