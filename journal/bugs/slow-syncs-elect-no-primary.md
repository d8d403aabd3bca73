# No primary was elected when a sync took 2 s

**Found** in the project's own records.

**How it showed.** After the primary stopped, none was elected for as long as the coordinators' disks were that slow.

**Cause.** A voter syncs its vote before it answers, and an answer after `VOTE_TIMEOUT` was discarded. That timeout also bounds how long a candidate can use a vote that a restarted member has
forgotten, so neither removing it nor repeating the request is safe.

**Fix.** The restart rule only needs each voter to have reached the term within the timeout. Reports now include a term that is still being written. A candidate asks a silent voter for its report,
and keeps waiting for the durable vote if the report shows the term in time. A fence still counts only durable terms.

With that alone the test passed, but other seeds and disks showed two more livelocks:

- One of 8 seeds still had no primary after 90 s. Candidates waited exactly four syncs, which outlasts their random timeouts, so a split vote could repeat. They now wait a random 4 to 8.
- A winner with a fast disk resigned while its only follower, with syncs of 5 s, wrote the vote again. It now also waits in proportion to the time that the granted votes took.

**Cost.** A failed election on slow disks is repeated later. The wait ends with the term's first commit, and after at most 2 minutes, so syncs of much more than 15 s count as a hung disk.
The first slow sync [counts as 1 s](one-stall-delays-an-election.md).

**Test.** `a_primary_is_elected_when_syncs_take_two_seconds` and the others in `simulation/elections.rs`, and `vote_that_is_not_durable_raises_the_term_but_is_no_fence`.
