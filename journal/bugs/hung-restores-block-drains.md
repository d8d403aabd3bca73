# Restores that wait for hung disks block drains

**Found by** a tester that is a language model, on real processes, after the fix of [hung-disks-blocked-urgent-repairs.md](hung-disks-blocked-urgent-repairs.md).

**How it showed.** The leader retained more models than the helper, and two of its five worker disks hung. The drain of a healthy worker was unfinished after 180 s. About 900 to
1,000 files lacked copies, of which only about 185 had no healthy source. The drain took 6 s with the two workers stopped, and 7 s with equal retention.

**Cause.** By the code, the restores that only the hung disks can serve occupy all 32 slots that a worker has for repairs that are not urgent (`scheduler/repair.rs`), and four of them
end every 23 s. Repairs with a healthy source get no slot. That fix separated a worker's permits by source, but not the scheduler's slots.

**Fix.** Each earlier fix had reordered one caller's sources, and every caller that needed a hung disk still waited for its whole timeout. Now the worker with that disk ends the wait:
once its reads have all hung for 10 s, it fails further ones after 100 ms. It still starts one in 10 s, and any read that completes ends the state.

The first version also counted hung writes, and ended reads in progress. A tester that is a language model showed that this made a disk with hung syncs and reads of 1 s unreadable,
and one with reads of 8.5 s too.

**Cost.** Beside one file that hangs, the first slow read after 10 s without any fails. A read from the page cache hides a hung disk for another 10 s, so `a_cached_read_does_not_hide_a_hung_disk` is expected to fail.

**Tests.** `a_drain_does_not_wait_for_restores_from_hung_disks`, whose drain takes 66 s without the fix, and `a_slow_disk_stays_readable_even_if_one_file_hangs`.
