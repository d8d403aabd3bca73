# No primary is elected when a sync takes 2 s

**Found** in the project's own records.

**How it shows.** After the primary stops, none is elected for as long as the coordinators' disks are that slow.

**Cause.** A voter syncs its vote before it answers, and an answer after `VOTE_TIMEOUT` is discarded.

**Not fixed.** No fix has been tried. That timeout also bounds how long a candidate can use a vote that a restarted member has forgotten, so it cannot simply be removed.

**Test.** `a_primary_is_elected_when_syncs_take_two_seconds` is expected to fail.
