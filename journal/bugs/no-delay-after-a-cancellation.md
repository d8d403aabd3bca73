# A cancelled session set no delay

**Found by** a tester that is a language model, on real processes.

**How it showed.** `get_next_session_delay_ms` was 0 after `Cancelled`.

**Cause.** The delay was set at the end of the call.

**Fix.** A failure's delay is set at its start.

**Cost.** None.

**Test.** `a_cancelled_session_has_the_delay_of_a_failure` and `test_cancellation_ends_a_call_without_its_event_loop`.
