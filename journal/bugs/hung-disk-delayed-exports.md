# One hung disk made an export take 110 s

**Found by** a tester that is a language model, on real processes.

**How it showed.** With 200,000 rows, one of four worker disks hung. The worker was cordoned and no file lacked copies, but `duet model export` took 110 s, against 0.4 s
with that worker stopped.

**Cause.** The administrator's client tries a blob's holders in the order in which the primary lists them, for 10 s each. That order ignored cordons.

**Fix.** The primary lists cordoned holders last. In the tester's script the export then took 1.4 s, and 0.9 s before the fault.

**Test.** `an_administrators_download_does_not_wait_for_a_cordoned_worker`. Without the fix its download takes 21 s.
