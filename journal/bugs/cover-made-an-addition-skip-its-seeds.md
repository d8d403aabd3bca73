# Cover made an addition skip its seeds

**Found by** a tester that is a language model, on real processes.

**How it showed.** After `duet parameters --assigned-rows` had released spare rows, `duet catalog add` reported success, and 13 to 16 of 16 seeds changed no lane.

**Cause.** A row with more than 8 contributions takes no seed, because the leader seeds alone. The spare rows had received cover, and no command read them.

**Fix.** The round of a co-signed lower boundary clears the rows that it releases, and `duet parameters` prints what that discards. `duet catalog add` reads its rows first, and
refuses one that would take no seed. A sealed round can still take a row into use, so the command also reads the statuses after the publication, and fails if a seed is missing.
If it returns before the publication, only a repetition makes that second check.

**Cost.** An addition downloads the shards and the serving shards of its rows.

**Test.** `a_lower_boundary_clears_its_rows_and_a_row_in_use_fails_an_addition`. The second check has no test.
