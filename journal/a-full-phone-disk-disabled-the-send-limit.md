# A full phone disk disabled `max_sent_bytes`

**Found by** a tester that is a language model, on real processes.

**How it showed.** An app opened a phone with an outbox on a full disk, ran a session and closed the phone. 25 such calls sent 4.5 MB in one round.

**Cause.** The count of sent bytes was stored only after they were sent. Neither it nor the ack could be stored, so each call sent the upload again.

**Fix.** A call that resumes an outbox first stores a count that includes one upload, and sends no upload if that write fails. The real count replaces
it when the call returns or the phone is closed. The write precedes the wait for `upload_delay`. A new outbox gets no such write, and neither does a
retry, because the time of a write grows with the number of ratings. A session without an outbox still sends its fetch before its first write.

**Cost.** One or two more writes in a call that resumes an outbox. An upload on a full disk waits for free space, and may expire. A process that is
killed between the write and the upload counts bytes that it never sent, for up to 10 minutes.

**Test.** `a_phone_with_a_full_disk_keeps_its_outbox_unsent`, `the_calls_of_killed_processes_share_max_sent_bytes` and
`calls_that_send_nothing_release_their_reserved_bytes`. Two cases are known issues: `the_retries_of_killed_processes_share_max_sent_bytes` and
`the_fetches_of_a_reopened_phone_with_a_full_disk_share_max_sent_bytes`.
