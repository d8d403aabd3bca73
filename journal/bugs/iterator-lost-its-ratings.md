# An iterator lost its ratings

**Found by** a tester that is a language model, on real processes.

**How it showed.** Python's `run_session` returned an ack for an iterator with a negative row, and trained only on the ratings after that row.

**Cause.** The first conversion failed and had consumed the iterator up to that row. The second took the rest.

**Fix.** An iterator raises `TypeError` before it is read, as one with valid ratings always did. The first version copied it to a list, and a second tester found that a retry
with the consumed iterator was acked with no ratings.

**Test.** `test_iterator_with_a_negative_row_is_refused`.
