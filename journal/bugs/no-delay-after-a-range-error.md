# A range error in Python set no delay

**Found by** a tester that is a language model.

**How it showed.** After `run_session` had raised `InvalidArgumentError` for `row=-1`, `row=2**32` or `value=1e40`, `get_next_session_delay_ms` was still 0. An app that waits for that time retries at once.

**Cause.** UniFFI refused the number before it called the SDK, which sets the delay.

**Fix.** The Python class then replaces such a number by one that converts and that the SDK refuses. The session thus takes the path of any other invalid rating.

**Cost.** None for valid ratings.

**Test.** `test_number_outside_its_type_is_an_invalid_argument`.
