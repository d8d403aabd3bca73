# One stall of the disks delayed an election

**Found by** a tester that is a language model, on real processes.

**How it showed.** The primary was killed, and both followers' syncs blocked once for 6 s. In 1 of 41 runs no primary was elected until 22 s after the disks had recovered.

**Cause.** After a split vote, a member campaigned again only after 4 to 8 times the duration of its vote's sync. That wait is what [elects a primary on slow disks](slow-syncs-elect-no-primary.md),
but one measurement cannot tell a slow disk from a stall.

**Fix.** The first slow write of a vote since the latest commit counts as 1 s, so the wait is 4 to 8 s. The vote of the next election measures the disk again, and counts in full. Only a timer changes, which
no safety rule uses. A sync just for the measurement was rejected, because it would delay the election's own writes.

**Cost.** A disk that stays slow can cost its member one election. None was seen in the simulation: with one or two slow followers and syncs of 2, 5, 8, 12 and 15 s, 3 seeds each, the time without a primary
was unchanged. With forced split votes, 8 seeds each, its median fell at each duration. A member whose votes stall twice without a commit in between still waits up to 2 minutes.

**Test.** `one_slow_sync_delays_the_next_election_by_at_most_10_seconds` splits a vote while the disks hang. Without the fix, 8 seeds had no primary for 24 to 44 s after the stall.
