# A fault in a short phase did not always fire

**Found by** the fault campaign.

**How it showed.** `fail_disk-nodes-false-checksums` failed now and then with `it never fired`, also with version 0.3.0.

**Cause.** The simulator finds the phases `reduce` and `exchange` by polling. With few shards, all of them probably finished between two polls in each of the four remaining rounds.

**Fix.** The load adds rounds while such a fault waits, as it does for a series, for at most 30 versions. The scenarios and their limits are unchanged, and a fault that never fires still fails the run.

**Test.** `a_polled_phase_prolongs_the_run`.
