# A drain that had failed stopped all uploads

**Found by** a tester that is a language model, on real processes.

**How it showed.** With 3 workers, `duet drain` ran 0.5 s after another worker was suspended. It exited with an error, and nothing was acked until `duet drain --cancel`.

**Cause.** The primary had not noticed the fault, and committed the drain. Too few workers stored it, so the command ended before the wait that cancels a harmful drain.

**Fix.** The command cancels a drain that it has started and that is not confirmed.

**Test.** `a_drain_that_fails_beside_an_unnoticed_fault_leaves_no_mark`.
