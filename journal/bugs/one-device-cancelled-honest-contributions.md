# One device could cancel honest contributions

**Found by** a review of the threat model, and shown on real processes by a tester. Both are language models.

**How it showed.** With 41,003 tracks, 2 of 3 uploads with huge values in one unpopular row were acked. The guard then reversed the row's whole sum.

**Cause.** Above 32,768 rows the range check covered only the popular rows and a sample, unless an option was set.

**Fix.** [Every row is checked by default](../checking-every-row.md), also in an upgraded deployment. That entry has the cost.

**Tests.** `every_row_of_a_large_catalog_is_checked_by_default`, `a_faulty_row_is_rejected_in_an_unpopular_track_of_a_large_catalog`,
`an_upgrade_checks_every_row_from_a_later_version_unless_the_operators_have_chosen` and `the_deltas_ranges_statuses_and_listings_of_version_0_5_0_are_usable`.
