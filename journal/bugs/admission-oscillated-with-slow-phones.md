# Admission oscillated with slow phones

**Found by** a tester that is a language model, on real processes.

**How it showed.** At twice the capacity, with phones that trained for 20 s, over 3 uploads were refused for each ack, and upload p99 was 48 s. At 45 s it was nearly 7 for each ack.

**Cause.** Nothing counted a session between its fetch and its upload. Answers left quickly until the first uploads queued, and then stopped until all the excess had arrived.

**Fix.** [Credits](../credits.md) replace the pace of the answers. A run at 20 s then refused 115 uploads for 4,000 acks, with a p99 of 18 s.

**Test.** `an_overload_from_a_cold_start_keeps_the_bottleneck_busy_and_the_uploads_fast` and the others in `worker/admission/credits/tests.rs`.
