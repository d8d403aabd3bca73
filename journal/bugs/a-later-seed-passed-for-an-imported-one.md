# A later seed passed for an imported one

**Found by** a tester that is a language model, on real processes, in its check of an earlier fix.

**How it showed.** In an imported deployment, a restore of a `.npy` file could erase a later track's seed. An export of an earlier version marked a later track's row as removed.

**Cause.** The restore marked every seeded row as imported. The export put any removal before the boundary.

**Fix.** Only the rows that the source version marks count as imported. A removal comes first only beyond the latest boundary too.

**Test.** `an_import_of_an_export_keeps_every_status` and `a_row_past_the_exported_boundary_is_removed_only_if_it_has_got_no_track_since`.
