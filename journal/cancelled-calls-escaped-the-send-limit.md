# Cancelled calls escaped `max_sent_bytes`

**Found by** a tester that is a language model, on real processes.

**How it showed.** An app that opened the phone, cancelled a stalled session and closed the phone sent 2.4 MB in 12 calls of one round.

**Cause.** Only a call that returned stored the count of sent bytes.

**Fix.** A phone that is dropped also stores its count. A process that is killed still loses the bytes since the last call that returned.

**Cost.** Closing a phone after a cancelled call blocks for one write.

**Test.** `cancelled_calls_of_a_reopened_phone_share_max_sent_bytes`. The remaining case is a known issue:
`the_calls_of_killed_processes_share_max_sent_bytes`.
