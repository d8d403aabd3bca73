# One stall of the disks can delay an election

**Found by** a tester that is a language model, on real processes.

**How it shows.** The primary was killed, and both followers' syncs blocked once for 6 s. In 1 of 41 runs no primary was elected until 22 s after the disks had recovered.

**Probable cause.** A split vote. A member campaigns again only after 4 to 8 times the duration of its vote's sync, and does not measure the disk again.

**Not fixed.** No fix has been tried. That wait is what [elects a primary on slow disks](slow-syncs-elect-no-primary.md). A second measurement could end it early.

**Test.** `one_slow_sync_delays_the_next_election_by_at_most_10_seconds` is expected to fail. It shows the wait, and not the split vote.
