# Full disks stopped publication

**Found by** two testers that are language models.

**How it showed.** In four ways. A restart of 5 s filled the other two workers' disks to the last byte. At 1,200,000 rows the reserve did
not hold one version. A rolling restart left a third copy of every file, which exceeded `--max-disk-bytes` for good. And one worker over its
file-system quota stopped all versions while it was shown as healthy.

**Cause.** Repair ignored the reserve. The reserve omitted the serving shards, and the fact that three rounds can hold acked uploads.
Nothing deleted a surplus copy. Only `statvfs` decided whether a disk was full, and a failed repair went to the same worker again.

**Fix.** One function says what may use the reserve, for the scheduler and for every write: the blobs of unpublished versions. The reserve
holds three versions. A write that fails for lack of space makes the worker full until a probe of 2 MiB succeeds. A worker deletes a surplus
copy itself: it withdraws the copy, has `copy_count` others read theirs from the device, checks their zones, and only then deletes. A
withdrawn copy fails that verification, so two primaries that pick different copies cannot lose a file. Trusting the scheduler's count was
rejected, because it includes damage that nobody has read.

The reproduction at 1,200,000 rows sizes its disks for the old reserve, so it now gets no ack. With disks that have 16 MiB beyond the new reserve, 88
uploads were acked, the round was sealed, and it was published 3 s later.

**Cost.** The reserve grows from 272 to 1,056 bytes a row. A file that lacks a copy keeps lacking it while all other workers are full. Each
deletion of a surplus copy reads the other copies once.

**Tests.** `a_full_worker_restores_only_what_the_publication_writes_and_its_damaged_copies` and
`a_failed_restore_moves_to_another_worker_even_in_the_same_zone` in `duet-control`. In `duet-server`,
`a_quota_error_counts_as_a_full_disk_until_a_probe_succeeds`, `the_reserve_holds_the_versions_of_two_sealed_rounds_and_the_open_one`,
`two_workers_that_each_rely_on_the_others_copy_do_not_both_delete_theirs` and the seeded simulation, which now allows the deletion of a
needed file only while its operator keeps `copy_count` others.
