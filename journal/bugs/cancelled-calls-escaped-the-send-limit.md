# Cancelled and killed calls escaped `max_sent_bytes`

**Found by** a tester that is a language model, on real processes.

**How it showed.** An app that opened the phone, cancelled a stalled session and closed the phone sent 2.4 MB in 12 calls of one round.

**Cause.** Only a call that returned stored the count of sent bytes.

**Fix.** A phone that is dropped also stores its count. For a kill, each attempt reserves its body in a second, small value of the `Storage`, and settles it afterwards.
Three choices avoid the faults of [an earlier attempt](a-full-phone-disk-disabled-the-send-limit.md):

- The write does not touch the state. It needs no free space, and its duration does not depend on the ratings.
- The reservation follows the handshake, so a phone that is offline reserves nothing. A cancelled attempt without a connection no longer counts either.
- A write that fails is ignored.

**Cost.** Closing a phone after a cancelled call blocks for one write. A session makes six unsynced writes of 64 bytes. An attempt that is killed counts with its whole body,
however little of it was sent.

**Not covered.** The value is not synced, because a slow disk would then delay each request on an open connection. A power loss can thus lose the bytes of the call that it ends.
An app's own `Storage` must implement the two new methods, whose defaults store nothing so that it still compiles.

**Tests.** `cancelled_calls_of_a_reopened_phone_share_max_sent_bytes`, `the_calls_of_killed_processes_share_max_sent_bytes`, `the_fetches_of_killed_processes_share_max_sent_bytes`,
`processes_that_are_killed_without_sending_a_body_use_up_no_limit`, and on real processes `test_killed_processes_share_max_sent_bytes`.
