# The stricter rating reader refused ordinary files

**Found by** two testers that are language models, on the program, after the fix of [remaining-column-is-taken-for-the-rating.md](remaining-column-is-taken-for-the-rating.md).

**How it showed.** The first version refused `user_id,music_id,rating`, and titles beside times or row IDs. The second refused `user_id,track_id,n`, alphanumeric IDs of which some had no digit,
and a small test file with one repeated title.

**Cause.** The rating's names were a short list, and a column counted as distinguishing two tracks on too little evidence.

**Fix.** Titles are compared with a column only if it is constant for most of them, and not if most tracks are alphanumeric IDs. The list has the usual names of counts.
A test file with the training file's header is not checked for a track's mean again, because a small one with fractional ratings beside `liked` was refused.

**Still open.** These are refused, and were not before: an empty `year` or `duration_ms`, and a `date` that is equal for nearly all ratings of a title. Its values are those of a release date that distinguishes equal titles.
Two labelled comments are newly misread. Reading 1,500,000 lines with titles took 8 s against 3 s, with different build profiles.

**Tests.** `counts_and_ids_without_a_digit_are_not_refused` and `the_training_file_confirms_the_rating_column_of_a_test_file_with_its_header`.
`a_file_with_one_plausible_reading_is_not_refused` has the first open refusal, `a_column_that_only_resembles_track_ids_causes_no_refusal` the second, and `a_table_without_known_names_is_not_misread` both misreads.
