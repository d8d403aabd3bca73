# A refused upload was sent whole in every attempt

**Found by** a tester that is a language model, on real processes.

**How it showed.** While an operator lacked workers or disk space, one session sent 1.6 to 5.5 MB.

**Cause.** The primary knew of the shortage and its workers did not, so they refused after the body. The SDK limited only the time of its
retries.

**Fix.** The status that workers get names either operator's shortage, and they refuse before the body. For faults that show only later,
`retry.max_sent_bytes` ends the retries. All sessions of a round share one count, which a failed call stores. Beyond the limit a call makes one attempt, and beyond
1.5 times the limit none. [Long rounds](send-limit-ended-before-its-round.md) and [killed processes](cancelled-calls-escaped-the-send-limit.md) have their own entries.

**Cost.** State format 4. After about three whole attempts the app must call again, and after a few more it waits for the next round or for the limit to rise. `duet train`, the load generator and
some tests remove the limit, because they need a verdict from one call.

**Tests.** `an_operator_that_lacks_workers_receives_no_upload`, `a_call_ends_at_max_sent_bytes_and_keeps_its_outbox` and `repeated_calls_in_one_round_share_max_sent_bytes`.
