# One corrupt inode kept a worker from starting

**Found by** a tester that is a language model. The temporary file and the marker were found by a model that read the code for the fix.

**How it showed.** On an ext4 image with one damaged inode, a worker exited 15 times in 15 s with `cannot list the stored blobs: Structure needs cleaning`.
The error named no file, and all intact copies on that disk were unavailable.

**Cause.** One failed `stat` failed the whole listing. In the same way, a temporary file that could not be deleted failed the start, and a damage marker
that could not be deleted kept all later markers from being written.

**Fix.** Such a file is logged by name and listed as empty, so a release record still holds. An empty copy is damaged from the start. A temporary file is
deleted in the background, and a marker is skipped. An error of the directory or of the process still fails the start, because the listing could lack a
release record.

**Cost.** ext4 refuses to delete the file until `fsck` has run. The worker tried again about every 2 s, and each attempt has `copy_count` other workers verify
their copies while the blob is needed. If the inode belongs to a file that the worker rewrites, its writes fail, which cordons it.
If it belongs to `ledger-record-v1`, the worker [does not register](unreadable-ledger-record-overwritten.md).

**Tests.** `a_store_opens_with_a_file_whose_size_cannot_be_read_and_does_not_count_it`,
`a_store_opens_with_a_temporary_file_that_it_cannot_delete_and_deletes_it_later` and `a_marker_that_cannot_be_deleted_blocks_no_other_marker` in `duet-server`.
