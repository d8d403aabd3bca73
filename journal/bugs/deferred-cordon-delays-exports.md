# An export waits for a hung disk whose cordon is deferred

**Found by** a tester that is a language model, on real processes, after the fix of [hung-disk-delayed-exports.md](hung-disk-delayed-exports.md).

**How it showed.** With 100,000 rows and two workers, one disk hung. Its worker stayed active, because `copy_count` needed it. `duet model export` took 60 s, against 0.4 s before the
fault or with that worker stopped.

**Cause.** `Scheduler::locate_blob` lists cordoned holders last, but ignores `deferred_fault`. The administrator's client tries the holders in that order, for 10 s each.

**Fix.** Holders with a deferred fault follow the healthy ones.

**Test.** `an_administrators_download_does_not_wait_for_a_worker_whose_cordon_is_deferred`. Without the fix its download takes 21 s.
