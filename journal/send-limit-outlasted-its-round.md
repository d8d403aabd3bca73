# The count of sent bytes outlasted its round

**Found by** a tester that is a language model, on real processes.

**How it showed.** After a call had ended at `max_sent_bytes` and two versions were published, the next call made no retry.

**Cause.** The count got its version only at the start of that next call, which compared the version with itself. A count below the limit was never compared.

**Fix.** The count takes the version of the session's fetch. A failed call that fetched nothing asks for the latest version. Each call that continues a count compares it
with the latest version. A count that got no version, because of a cancellation or an outage, still takes the one at the next call.

**Cost.** A call after a failed one, and a failed call without a fetch, each take one more request of up to 5 s and one `upload_delay`.

**Test.** `a_new_version_ends_the_count_of_sent_bytes`. The remaining case is a known issue:
`a_new_version_ends_a_count_of_sent_bytes_that_has_no_version`.
