# Imported rater counts disabled the singleton budget

**Found** by a tester that is a language model.

**How it showed.** After an import with `rater_counts`, first sessions sent their whole libraries. A phone made 49 singleton updates, against a budget of 10.

**Cause.** A phone estimated a row's rate as its rater count divided by the version, as if imported raters had contributed in this deployment. The same count
removed nearly all cover and, with one round an epoch, made a reversed row with one rater frequent.

**Fix.** All three now use the lower of the count and activity lanes. An import sets the activity lane to zero, and without an import or a restore from a file honest phones never leave it below the count.

**What is unchanged.** The condition at which all raters of a row stop together still reads the count lane, because a row that was restored from a file would otherwise stay closed. After
an import the phone's measured rate therefore ends its repeats more often. Linking and naming stay within their limits with the true counts and with 100 times as many.

**Cost.** Without an import or a restore, none. After a restore from a file, rows accept more cover until they have traffic again. Phones of 0.3.0 keep the old estimate.

**Tests.** `imported_rater_counts_do_not_change_which_rows_a_phone_discloses`, `imported_rater_counts_do_not_make_a_reversed_row_frequent`,
`imported_rater_counts_add_no_singleton_updates_to_the_first_epoch` and `the_limits_hold_after_an_import_with_rater_counts`.
