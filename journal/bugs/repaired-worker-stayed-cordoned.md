# A repaired worker stayed cordoned in favor of a broken one

**Found by** a tester that is a language model.

**How it showed.** Five short disk faults had doubled the cordon of one of three workers to 64 s. It was repaired, and then another worker's disk
failed. That worker stayed active for `copy_count`, and no upload was acked for about 56 s.

**Cause.** Of two equally harmful cordons the older was enforced, although its worker passed every probe.

**Fix.** While fewer than `copy_count` workers are healthy, a cordon lasts only as long as a first one. It still ends only with a probe and without evidence.
Cordons for wrong results, slow evaluation and failed tasks keep their duration, because no probe refutes them.

**Cost.** A worker with an intermittent fault returns more often while its operator is short of workers.

**Test.** `a_repaired_worker_returns_early_to_replace_a_broken_one` in `duet-control`.
The tester's script passes with the fix.
