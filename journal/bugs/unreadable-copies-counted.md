# Copies that could not be read counted

**Found by** two testers that are language models, and the project's own records for the restart.

**How it showed.** A worker whose disk failed every read stayed active for 60 s, and about half of the files had one readable copy while the
status showed 4 that lacked copies. After three further disks were lost, 20 acked uploads were not published. Separately, a copy that was
known to be damaged counted again after a restart.

**Cause.** A failed read marked one copy and reported no fault. The repair preferred the disk with the damaged copy, and the new copy
counted unread. The mark was only in memory.

**Fix.** A failed read is evidence of `disk_failed`, and the probes read back what they write. For 60 s after a failed read, and whenever it
replaces a damaged copy, a write counts only if it reads back from the device. That also holds while the operator cannot spare the worker.
An empty marker file keeps the mark across restarts. Unlike the rename that [Damaged copies](../damaged-copies.md) rejected, it cannot race
with a write of the blob.

**Cost.** Two bad sectors that are found 2 to 4 s apart cordon a worker for a few seconds. The marker is a new kind of file, which older
programs ignore. A mark is lost if the worker ends within a second of it or cannot write, and damage that no read has met still counts until
the scrubber reaches it.

**Tests.** `a_disk_that_fails_reads_is_reported_fails_its_probe_and_confirms_no_copy` and
`a_damaged_copy_does_not_count_after_a_restart_until_it_is_replaced` in `duet-server`.
