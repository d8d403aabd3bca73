# A refused upload was sent whole in every attempt

**Found by** a tester that is a language model, on real processes.

**How it showed.** While an operator lacked workers or disk space, one session sent 1.6 to 5.5 MB.

**Cause.** The primary knew of the shortage and its workers did not, so they refused after the body. The SDK limited only the time of its
retries.

**Fix.** The status that workers get names either operator's shortage, and they refuse before the body. For faults that show only later,
`retry.max_sent_bytes` ends the retries. All sessions of a round share one count, which a failed call stores. Beyond the limit a call makes one attempt, and beyond
1.5 times the limit none. The count also ends after 10 minutes, because a round may be unable to fill without the phone, so a longer round can still take more than 1 MB.
A process that is killed loses the bytes since the last call that returned.

**Cost.** State format 4. After about three whole attempts the app must call again, and after a few more it waits for the next round or up to 10 minutes. `duet train`, the load generator and
some tests remove the limit, because they need a verdict from one call.

**Tests.** `an_operator_that_lacks_workers_receives_no_upload`, `a_call_ends_at_max_sent_bytes_and_keeps_its_outbox` and `repeated_calls_in_one_round_share_max_sent_bytes`.
