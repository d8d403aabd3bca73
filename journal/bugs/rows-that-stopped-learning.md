# Rows stopped learning after an import, a restore or a reversal

**Found by** testers that are language models, and in the project's own records.

**How it showed.** A row imported with 1,100,000 raters got none of 1,000 contributions. After a restore, a row at that cap got none in 800 sessions, and other frequent rows learned only from new raters.

**Cause.** A phone repeats only at a rate that it has measured in the activity lane, so a rate of zero sustains itself. At the cap no phone could send a first contribution. A restore lowers the lane, and a
reversal leaves two rounds without activity.

**Fix.** At the cap a phone sends a rare row once too, with the activity alone: without a rate it cannot damp its step. A restored row's mark holds the rate that the operators measured before the restore, so it
depends on nothing in the restored file. After a reversal a phone leaves the two idle rounds out of its mean.

**Cost.** A capped row takes a phone's one rare row of a session. Phones of 0.3.0 behave as before.

**Tests.** `a_row_that_is_imported_at_the_count_cap_learns`, `a_frequent_row_keeps_learning_after_a_restore` and `the_rounds_of_a_reversal_do_not_lower_the_measured_rate`.
