# The count of sent bytes ended before its round

**Found** as a limit of [the fix that added the count](refused-uploads-were-resent-whole.md).

**How it showed.** Four failed calls, 10 minutes apart in one round, sent more than 1 MB to mock operators.

**Cause.** The count ended after 10 minutes, so that a round that needs the phone could still fill.

**Fix.** The count lasts until an ack or a new version. Without either, the limit for a call rises by `max_sent_bytes` after 1, 2, 4, 8 and 16 hours, and the count ends after a day.

**Why no limit can hold for every round.** Take a round that is below its minimum size without this phone, and a fault that discards uploads after their body until the phone
has reached its limit. The round ends only if the phone sends its upload again. A fixed limit would thus stop the phone and the deployment for good. The phone cannot tell such a round from a slow one.

**Cost.** A phone at its limit in a round that does not end waits up to an hour, where it waited 10 minutes. After a longer fault it waits up to as long as that fault lasted, and at most 8 hours with the default limit.

**Tests.** `the_calls_of_a_round_of_30_minutes_share_max_sent_bytes` and `a_phone_at_the_limit_of_a_round_that_does_not_end_sends_again_after_an_hour`.
`the_calls_of_a_round_of_3_hours_share_max_sent_bytes` is expected to fail.
