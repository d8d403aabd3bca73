# Restores that wait for hung disks block drains

**Found by** a tester that is a language model, on real processes, after the fix of [hung-disks-blocked-urgent-repairs.md](hung-disks-blocked-urgent-repairs.md).

**How it showed.** The leader retained more models than the helper, and two of its five worker disks hung. The drain of a healthy worker was unfinished after 180 s. About 900 to
1,000 files lacked copies, of which only about 185 had no healthy source. The drain took 6 s with the two workers stopped, and 7 s with equal retention.

**Cause.** By the code, the restores that only the hung disks can serve occupy all 32 slots that a worker has for repairs that are not urgent (`scheduler/repair.rs`), and four of them
end every 23 s. Repairs with a healthy source get no slot. That fix separated a worker's permits by source, but not the scheduler's slots.

**Fix.** Each earlier fix had reordered one caller's sources, and every caller that needed a hung disk still waited for its whole timeout. Now the worker with that disk ends the wait:
once no operation has completed for 8 s, it fails other nodes' reads after 100 ms. It still starts one of them in 8 s, and any operation that completes ends the state,
so a disk on which only writes or one file hang stays readable.

**Cost.** A read from a disk that needs 8 to 15 s for each operation can fail, and is repeated.

**Test.** `a_drain_does_not_wait_for_restores_from_hung_disks`. Without the fix its drain takes 66 s.
