# A cancelled queued session kept the delay of an ack

**Found by** a tester that is a language model, on real processes.

**How it showed.** A session was queued behind one that was acked, and then cancelled. In 6 of 6 runs the next delay was 11 to 21 hours instead of 1
to 16 minutes.

**Cause.** The bindings stored the delay for a cancellation only before they waited for the phone, and the earlier session overwrote it.

**Fix.** They store it again once the session has the phone.

**Cost.** None.

**Test.** `test_cancelled_session_replaces_the_delay_of_the_session_before_it`.
