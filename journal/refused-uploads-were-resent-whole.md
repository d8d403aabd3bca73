# A refused upload was sent whole in every attempt

**Found by** a tester that is a language model, on real processes.

**How it showed.** While an operator lacked workers or disk space, one session sent 1.6 to 5.5 MB.

**Cause.** The primary knew of the shortage and its workers did not, so they refused after the body. The SDK limited only the time of its
retries.

**Fix.** The status that workers get names either operator's shortage, and they refuse before the body. For faults that show only later,
`retry.max_sent_bytes` ends a call's retries. It is a limit for each call. A limit for each round would stop a phone for good if that round
cannot fill without it, so repeated calls can still exceed 1 MB.

**Cost.** After about three whole attempts the app must call again. `duet train`, the load generator and the test harnesses remove the
limit, because they need a verdict from one call.

**Test.** `an_operator_that_lacks_workers_receives_no_upload` and `a_call_ends_at_max_sent_bytes_and_keeps_its_outbox`.
`repeated_calls_in_one_round_share_max_sent_bytes` is expected to fail.
