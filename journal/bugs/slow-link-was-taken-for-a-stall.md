# A slow link was taken for a stalled worker

**Found by** a tester that is a language model, on real processes. It was a regression of [this fix](phone-waited-for-a-worker-out-of-service.md).

**How it showed.** On healthy links of 12 to 32 kbit/s, one session opened 10 to 96 connections.

**Cause.** Any 10 s without progress counted as a stall, also those of a long queue or a retransmission. Service discovery then repeated until the request ended, over the same full link.

**Fix.** A stall needs a pong whose ping found the link idle in both directions. Each such pong causes at most one refresh, so the refreshes end with the stall.
A pong that follows the bytes of a response no longer counts as late.

**Cost.** None was measured. The tester's four sessions at 20 to 28 kbit/s now have one connection each, as do sessions at 32 kbit/s with queues of 8 and 16 KB.
A downlink of 12 kbit/s still has 4, [for another cause](discovery-hedges-on-a-slow-link.md).

**Test.** `an_upload_that_the_link_delays_opens_no_second_connection`.
