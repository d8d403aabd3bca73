# A full phone disk disabled `max_sent_bytes`

**Found by** a tester that is a language model, on real processes.

**How it showed.** An app opened a phone with an outbox on a full disk, ran a session and closed the phone. 25 such calls sent 4.5 MB in one round.

**Cause.** The count of sent bytes was stored only after they were sent. Neither it nor the ack could be stored, so each call sent the upload again.

**A fix that was undone.** In commit 74d8028, a call that resumed an outbox first stored a count that included one upload, and sent nothing if that write failed. That also limited killed processes.
A second tester that is a language model showed two worse faults on real processes:

- The write replaces the whole state, so 9 of 9 phones with space for only one outbox failed in every call, although the ack would have freed that space.
- Five kills while offline used up the limit with bytes that were never sent, in 6 of 6 phones.

**Fix.** The count also has [a small file of its own](cancelled-calls-escaped-the-send-limit.md), which is overwritten in place. A session creates it before it fills the outbox.

**If that write fails too,** as it can on a file system that copies on write, the call stores the count in the state or sends nothing. That was first left open, because only an ack frees the
outbox. But a disk without room for 64 bytes has none for the ack's write either, and since the [signed expiry](../signed-expiry.md) an upload that waits too long loses nothing.

**Tests.** `the_calls_of_a_phone_that_cannot_replace_its_state_share_max_sent_bytes`, `a_phone_that_cannot_store_its_pending_count_runs_a_session` and
`the_calls_of_a_reopened_phone_with_a_full_disk_share_max_sent_bytes`.
