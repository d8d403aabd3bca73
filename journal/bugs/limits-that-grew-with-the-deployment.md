# Two limits that a deployment could outgrow

**Found by** a tester that is a language model.

**How it showed.** With `copy_count = 10` and 11 workers no upload was acked. With 420,000 files to delete, a worker lost its session 205
times in 102 s and deleted nothing.

**Cause.** A writer chose all replicas from one list of 8 neighbors. The primary sent all of a worker's deletions in one message, which may
have 16 MiB.

**Fix.** A writer lists its neighbors again for each replica, without the holders. Deletions have their own queue, of which a message takes
at most 1,024, so other commands do not wait behind them.

**Cost.** A worker is sent at most 1,024 deletions in one message.

**Tests.** `many_deletions_are_sent_in_small_messages` in `duet-control`, and
`replicas_avoid_every_holders_zone_and_are_not_limited_to_the_first_neighbors` in `duet-server`.
