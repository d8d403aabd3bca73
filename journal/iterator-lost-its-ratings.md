# An iterator lost its ratings

**Found by** a tester that is a language model, on real processes.

**How it showed.** Python's `run_session` returned an ack for an iterator with a negative row, and trained only on the ratings after that row.

**Cause.** The first conversion failed and had consumed the iterator up to that row. The second took the rest.

**Fix.** The ratings are copied to a list first.

**Test.** `test_iterator_with_a_negative_row_is_refused`.
