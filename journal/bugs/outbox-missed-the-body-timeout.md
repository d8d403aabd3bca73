# A slow link carried a session but never its outbox

**Found by** a tester that is a language model, on real processes.

**How it showed.** At 23 kbit/s a reopened phone got 408 in every attempt, so its upload was never delivered and never expired.

**Cause.** It sends 48,480 bytes more than a session does, and every body had 60 s.

**Fix.** A body has 1 s for each 1,500 bytes that the client sends, if that is longer. [A later fix](slow-links-got-no-ack.md) lowered that rate.

**Cost.** A slow client with a valid token holds its buffer for up to about 135 s at 2,000,000 rows.

**Test.** `a_whole_upload_arrives_on_a_link_that_just_carries_a_session`.
