# The stricter rating reader refused ordinary files

**Found by** two testers that are language models, on the program, after the fix of [remaining-column-is-taken-for-the-rating.md](remaining-column-is-taken-for-the-rating.md).

**How it showed.** The first version refused `user_id,music_id,rating`, and titles beside times or row IDs. The second refused `user_id,track_id,n`, alphanumeric IDs of which some had no digit,
and a small test file with one repeated title.

**Cause.** The rating's names were a short list, and a column counted as distinguishing two tracks on too little evidence.

**Fix.** Titles are compared with a column only if it is constant for most of them, and not if most tracks are alphanumeric IDs. The list has the usual names of counts.

**Still open.** These are refused, and were not before: an empty `year` or `duration_ms`, a `date` that is equal for nearly all ratings of a title, and a small test file with fractional ratings beside `liked`.
Two labelled comments are newly misread. Reading 1,500,000 lines with titles took 8 s against 3 s, with different build profiles.

**Tests.** `counts_and_ids_without_a_digit_are_not_refused`. `a_file_with_one_plausible_reading_is_not_refused` has the first open refusal, and `a_table_without_known_names_is_not_misread` both misreads.
