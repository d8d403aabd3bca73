# A restore of a file without metadata erased later seeds

**Found by** a reviewer that is a language model, and repeated by such a tester on real processes.

**How it showed.** After an export to `.npy` and an addition, a restore of that file overwrote the new track's seed with the initial values of its row.

**Cause.** A `.npy` file has every row of the catalog and no metadata, so the restore took each row that has a track now.

**Fix.** A file that does not show its additions counts as older than all of them. The restore leaves the added and the seeded tracks alone and says so. `--rows` can name them.

**Cost.** That includes the exports of 0.5.0, whose `assigned_rows` can be an addition's end or a boundary that was lowered later.

**Test.** `a_restore_covers_the_added_tracks_that_its_source_has_and_no_later_ones`.
