# A multiset mismatch had no recovery

**Found by** a reviewer that is a language model.

**How it showed.** In the seeded simulation, a plan with a wrong hash stopped publication for good.

**Cause.** The primary computed the round's hash and its assignments once, and a worker that found a mismatch told nobody.

**Fix.** The worker reports its sum's hash, and the primary computes the round's hash from the chain again. If the two agree, the worker corrects its plan.
If sums stay wrong for 12 s under one plan, every accumulator and pass of the round is discarded, and its batches are read from the chain again.
An error in the primary's copy of the chain itself still needs a restart of that coordinator.

**Cost.** A restart evaluates the round twice. The RPC has one more event and one more command.

**Test.** `a_round_is_published_after_a_multiset_mismatch`, `a_round_is_published_after_a_wrong_assignment` and `a_round_is_evaluated_again_once_its_sums_have_been_wrong_for_long`.
