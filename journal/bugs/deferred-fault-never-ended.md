# The fault of a worker that stayed active never ended

**Found by** a tester that is a language model.

**How it showed.** One of an operator's two workers had disk errors for 5 s. A minute and 24 versions later, the status and the metrics still reported the fault.

**Cause.** A fault ends only after a probe, and only a cordoned worker runs probes. This one had stayed active for `copy_count`.

**Fix.** An active worker needs no probe. Its work and its idle writes test it, and renew the evidence if they fail.

**Cost.** None is known.

**Test.** `the_fault_of_a_worker_that_stays_active_ends_with_its_evidence` in `duet-control`.
The tester's script passes with the fix.
