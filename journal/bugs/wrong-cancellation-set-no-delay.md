# A cancellation of a wrong type set no delay

**Found by** a tester, a language model, on real processes.

**How it showed.** Python's `run_session` with an `asyncio.Event` as `cancellation` raised `TypeError`, and left the delay until the next session at 0.

**Cause.** The call that [sets the delay](type-error-set-no-delay.md) passed the same `cancellation`.

**Fix.** That call passes `cancellation` only if it has the right type.

**Test.** `test_session_with_a_wrong_type_sets_the_delay`.
