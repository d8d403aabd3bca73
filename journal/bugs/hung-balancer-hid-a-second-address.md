# A hung load balancer hid the second address of its name

**Found by** a tester that is a language model, on real processes.

**How it showed.** With the first of two balancers paused or without backends, every attempt went to it for 120 s.

**Cause.** Only the TCP handshake is raced, and failures were recorded by URL.

**Fix.** The resolver lists addresses with a failed TLS handshake last.

**Cost.** None.

**Test.** `an_address_that_accepts_and_then_fails_is_tried_last`.
