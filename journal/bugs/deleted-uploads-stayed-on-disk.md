# Deleted uploads stayed on a disk that had been read-only

**Found by** two testers that are language models.

**How it showed.** 130 s after a disk had been read-only for 20 s, 17 of about 100 deleted segments remained as temporary files, until a
restart.

**Cause.** A write took a spare file off the list before it failed to open it, and a failed deletion of a spare file was not repeated. A
blob whose deletion had failed was examined again only once in each pass of the scrubber.

**Fix.** The deletion of a temporary file is repeated every 5 s until the file is gone: after a failed write, at its expiry, and after a
failed removal. Blobs whose deletion failed are examined every second.

**Cost.** Each failed write leaves a small task until the disk works again.

**Two more causes**, from reviewers that are language models. Every deleted file stayed for up to 90 s as a spare file. Files are now unlinked at once, which gives up the
[gain of recycling](../file-recycling.md). And a read while the volume was detached made the store forget the file. Such a file is now examined again until the directory exists.

**Tests.** `a_temporary_file_is_deleted_after_a_time_in_which_the_directory_could_not_be_changed`, `a_deleted_segment_leaves_the_disk_within_30_seconds` and
`a_file_that_was_read_while_its_volume_was_detached_stays_listed` in `duet-server`.

**An outage.** No epoch ends in an outage, so nothing is deleted. A local timer could delete an upload that a block at the other operator has acked, so the promise now
excludes outages. With one of 72 s, a segment stayed for 34 s outside it, against 27 s without one (`a_change_of_primary_delays_the_deletion_of_a_one_sided_upload_by_at_most_10_seconds`).
