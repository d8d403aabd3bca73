# Steady links of 12 to 20 kbit/s got no ack

**Found by** a tester that is a language model, on real processes at 2,000,000 rows, over links that move IP packets.

**How it showed.** At 12 kbit/s the worker answered 408 near the end of each attempt. At 20 kbit/s with a queue of 32 KB it did so after the first lost packet.

**Causes.** The first two hid the others.

- The worker's minimum rate was 12 kbit/s of body, which left nothing for headers.
- TCP delivers nothing while it resends a packet through a full queue. That took longer than the worker's 10 s of silence.
- It can also take longer than the phone's `response_timeout`.
- By the code, a connection was closed 150 s after a request's head, even while the body arrived. A whole upload at 12 kbit/s took 145 s.

**Fix.** The minimum rate is 1,200 bytes a second. A body may be silent for ten times as long as it has been arriving, but between 10 and 60 s.
`response_timeout` doubles while a ping is unanswered. The bytes of a body that a handler reads count as activity of the connection.

**Cost.** A slow client with a valid token holds its buffer for up to about 170 s at 2,000,000 rows, instead of 135 s. The buffer of a phone that vanishes in a slow upload is held for up to 60 s, instead of 10 s.
The limits on memory and on requests are unchanged. On a link that has shown long delays, a phone can wait 60 s for a dead worker, instead of 30 s.

**Tests.** `a_link_of_12_kbit_per_second_carries_a_body_and_its_packet_headers`, `a_body_outlasts_a_retransmission_through_a_full_queue`, `a_fast_body_that_stalls_gets_no_longer_silence_timeout`,
`an_upload_outlasts_response_timeout_while_the_link_delays_its_ping` and `a_request_stays_open_while_its_handler_reads_a_slow_body`.

**Still open.** The phone's limit on silence grows with the delays that it has seen. A retransmission that takes over three times the longest of them, plus 4.5 s, still ends the attempt.
A longer fixed limit would make every paused worker cost as much, so none was tried. `an_upload_outlasts_a_retransmission_before_its_first_pong` is expected to fail.
A second such tester met that limit without packet loss, in 12 of 12 retries after a refusal at 12 to 16 kbit/s. The phone's TCP acks queue behind its own body, so the worker's TCP
times out. That cost about 105 KB and 45 s. Counting the worker's TCP acks as a sign of life was not tried.
