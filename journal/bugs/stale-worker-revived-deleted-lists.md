# A worker that missed deletions revived lists

A tester, which is a language model, killed one worker 30 rounds before an upgrade from 0.2.2, and started it afterwards. `duet audit` failed,
files lacked copies, and phones with an old outbox got `unavailable`.

The missing range ended at the oldest list that any worker had. The returning worker had only some of the deleted lists, so the others became required.

Lists are deleted oldest first, so the range now ends after the latest unconfirmed list that neither operator has. The operators exchange ranges
of absent lists to find it. As a cost, a list that lost every copy before the upgrade also hides the earlier ones.

Test: `a_worker_that_missed_deletions_revives_no_list`.
