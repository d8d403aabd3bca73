# A retransmission on a slow link ended a phone's attempt

**How it showed.** At 12 to 16 kbit/s one lost packet can silence a connection for over 4.5 s before any ping has measured the link's queue. The phone sent its upload again.

**Cause.** One connection cannot tell a dead worker from a slow link. A longer limit would have delayed every phone of a worker that dies.

**Fix.** 1.5 s before the limit the phone repeats service discovery at another worker, which its retry needs anyway. An answer shows that the link works, and the limit
stays. Without one the limit is four times as long.

**Wrong guess.** That the second connection, which passes through the same queue, would not overtake the first. Under load it did in 3 of 4 runs of the test.
So after its answer the first connection gets as long again as that answer took.

**Cost.** If every worker is silent, an attempt lasts 18 s instead of 4.5 s.

**Tests.** `an_upload_outlasts_a_retransmission_before_its_first_pong` and `paused_worker_gets_no_extension_while_another_answers`.
