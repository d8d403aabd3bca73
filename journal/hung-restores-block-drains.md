# Restores that wait for hung disks block drains

**Found by** a tester that is a language model, on real processes, after the fix of [hung-disks-blocked-urgent-repairs.md](hung-disks-blocked-urgent-repairs.md).

**How it showed.** The leader retained more models than the helper, and two of its five worker disks hung. The drain of a healthy worker was unfinished after 180 s. About 900 to
1,000 files lacked copies, of which only about 185 had no healthy source. The drain took 6 s with the two workers stopped, and 7 s with equal retention.

**Cause.** By the code, the restores that only the hung disks can serve occupy all 32 slots that a worker has for repairs that are not urgent (`scheduler/repair.rs`), and four of them
end every 23 s. Repairs with a healthy source get no slot. That fix separated a worker's permits by source, but not the scheduler's slots.

**Status.** Open. The architecture page and the comment on `MAX_RESTORES` claimed that a source that hangs delays only the restores that need it, and are corrected.

**Test.** `a_drain_does_not_wait_for_restores_from_hung_disks`, which is expected to fail. Its drain takes 66 s. It takes 3 s with the two workers stopped, and also if the disks hang and
the helper sends the files.
