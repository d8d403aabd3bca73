# Imported rater counts disabled the singleton budget

**Found** by a tester that is a language model. It is open in part.

**How it showed.** After an import with `rater_counts`, first sessions sent their whole libraries. A phone made 49 singleton updates, against a budget of 10.

**Cause.** A phone estimated a row's rate as its rater count divided by the version, as if imported raters had contributed in this deployment. The same count
removed nearly all cover and, with one round an epoch, made a reversed row with one rater frequent.

**Fix.** All three now use the lower of the count and activity lanes. An import sets the activity lane to zero, and without an import or a restore from a file honest phones never leave it below the count.

**What stays open.** The condition at which all raters of a row stop together still reads the count lane. It needs the numbers of local raters and of their repeats, and the two lanes
give only sums with the imported count. The lower lane would keep a row closed after a restore from a file. So each phone's own measured rate ends its repeats, and a few phones can be the last.
The table has the worst naming advantage of 4 seeds, after 10 epochs in rounds of 1,000. The first line rests on about 2 right names in a run.

| Generated listeners, tracks | Without an import | With the true counts imported |
|---|---|---|
| 2,000, 500 | 1.65 | **3.29** |
| 2,000, 1,500 | 1.31 | 1.41 |
| 4,000, 1,000 | 1.61 | 1.88 |

**Cost.** Without an import or a restore, none. After a restore from a file, rows accept more cover until they have traffic again. Phones of 0.3.0 keep the old estimate.

**Tests.** `imported_rater_counts_do_not_change_which_rows_a_phone_discloses`, `imported_rater_counts_do_not_make_a_reversed_row_frequent`,
`imported_rater_counts_add_no_singleton_updates_to_the_first_epoch` and `the_limits_hold_after_an_import_with_rater_counts`.
The expected failure is `all_raters_of_an_imported_row_stop_at_the_same_version`.
