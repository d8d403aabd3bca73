# Imported rater counts disabled the singleton budget

**Found** by a tester that is a language model. It is open in part.

**How it showed.** After an import with `rater_counts`, first sessions sent their whole libraries. A phone made 49 singleton updates, against a budget of 10.

**Cause.** A phone estimated a row's rate as its rater count divided by the version, as if imported raters had contributed in this deployment. The same count
removed nearly all cover and, with one round an epoch, made a reversed row with one rater frequent.

**Fix.** All three now use the lower of the count and activity lanes. An import sets the activity lane to zero, and without an import or a restore from a file honest phones never leave it below the count.

The condition at which all raters of a row stop together needs the number of local raters, which the lanes do not give. The guard now counts them, and its mark closes a row that only
imported raters keep open. It cannot count those of a row at the cap of 2^20, or of an import before 0.4.0.
The table is from before that mark. It has the worst naming advantage of 4 seeds, after 10 epochs in rounds of 1,000. The first line rests on about 2 right names in a run.

| Generated listeners, tracks | Without an import | With the true counts imported |
|---|---|---|
| 2,000, 500 | 1.65 | **3.29** |
| 2,000, 1,500 | 1.31 | 1.41 |
| 4,000, 1,000 | 1.61 | 1.88 |

**Cost.** Without an import or a restore, none. After a restore from a file, rows accept more cover until they have traffic again. Phones of 0.3.0 keep the old estimate.

**Tests.** `imported_rater_counts_do_not_change_which_rows_a_phone_discloses`, `imported_rater_counts_do_not_make_a_reversed_row_frequent`,
`imported_rater_counts_add_no_singleton_updates_to_the_first_epoch` and `the_limits_hold_after_an_import_with_rater_counts`.
`all_raters_of_an_imported_row_stop_at_the_same_version` runs phones with the guard. Its first form gave a phone only the lanes, which a row that must stay open can also have.
