# The count of sent bytes outlasted its round

**Found by** a tester that is a language model, on real processes.

**How it showed.** After a call had ended at `max_sent_bytes` and two versions were published, the next call made no retry.

**Cause.** The count got its version only at the start of that next call, which compared the version with itself. A count below the limit was never compared.

**Fix.** The count takes the version of the session's fetch. A failed call that fetched nothing asks for the latest version. Each call that continues a count compares it
with the latest version. A count that starts with an upload gets its version before the first attempt: the upload's base version if it was prepared in the last 10 s,
and otherwise the leader's latest.

**Cost.** A call after a failed one, and a failed call without a fetch, each take one more request of up to 5 s and one `upload_delay`. A call that starts a count with an older outbox takes one more request.

**Still open.** A count that got no version, because its fetch was cancelled or the leader did not answer, takes the one at the next call. That errs towards sending less.
Version records have no time that could date the count, and asking before each fetch would add a round trip to every session.

**Tests.** `a_new_version_ends_the_count_of_sent_bytes`, `a_new_version_ends_a_count_of_sent_bytes_that_has_no_version` and
`a_new_version_ends_the_count_of_a_killed_process_that_resumed_an_outbox`. `a_new_version_ends_the_count_of_a_cancelled_fetch` is expected to fail.
