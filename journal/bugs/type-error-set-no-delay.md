# A type error set no delay

**Found by** a tester that is a language model, on real processes.

**How it showed.** After Python's `run_session` had raised `TypeError`, as for `value=None`, the delay until the next session was still 0.

**Cause.** Only the Rust SDK sets the delay, and of the ratings that UniFFI cannot convert, only numbers out of range reached it.

**Fix.** After a failed conversion, the binding lets the SDK refuse one fixed invalid rating, and then raises the conversion's error.

**Test.** `test_session_with_a_wrong_type_sets_the_delay`.
