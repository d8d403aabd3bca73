# Queued segments filled the reserve

**Found by** a tester that is a language model, on real processes.

**How it showed.** 2,400 phones uploaded to two helper workers whose syncs took 400 ms. Within 6 s of becoming full, the disks had lost nearly all of their reserve
of 95 MB. The round was sealed, every build failed for lack of space, and 2,237 acked uploads stayed unpublished.

**Cause.** A worker checked its space before a segment entered the write queue, whose length has no limit in bytes.

**Fix.** It checks again when the segment leaves the queue, so only the 16 MiB of writes in progress can enter the reserve. In one rerun, the uploads used 7 MB of the
reserve, and the round was published.

**Cost.** One more query of the free space for each segment or repaired file.

**Test.** `segments_that_wait_for_a_slow_disk_do_not_fill_its_reserve` in `duet-server`.
