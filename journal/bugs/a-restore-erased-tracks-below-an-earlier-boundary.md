# A restore erased the tracks that were added below an earlier boundary

**Found by** three testers that are language models, on real processes.

**How it showed.** A deployment without `assigned_rows` ran `duet parameters --assigned-rows 3000` and added five tracks. A restore of version 0, or of its export, then erased all five seeds, and printed that it discards 0 contributions.

**Cause.** The restore protected only the rows from the source's own boundary on, and that was the end of the catalog.

**Fix.** An addition never starts below the end of the earlier ones, so the source's `added_row_end` dates it, and an export now holds that number. The restore ends at the boundary that the current parameters give together with it.
Below that boundary it skips each row that is seeded now and lies past that end, which covers a boundary that was raised again ([design](../converting-rows.md)).

**Test.** `no_restore_erases_the_tracks_that_were_added_below_an_earlier_boundary`.
