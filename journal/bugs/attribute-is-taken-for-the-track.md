# An attribute is taken for the track, or a row ID for the user

**Found by** a tester, a language model, with `duet train`.

**How it showed.** `User,Track Name,Album,Track #,Rating` trained on 10 track numbers instead of 150 tracks, and replaced 662 of 927 ratings. `user_id,isrc,product,streams` trained on 3 subscriptions.
A file with no header and a primary key in column 1 gave 927 users. The exit status was 0.

**Cause.** Names or positions chose the columns. The only check of the result looked for row numbers below twice the line count.

**Fix.** `unused_columns.rs` replaces that check. It refuses a training file in which an unused column distinguishes at least 10 replaced ratings, and one per 100 kept ratings, if that column's values have several users,
and either they or the user determine the track column. It also refuses assumed columns with a different user on every line, whatever the form of the IDs.
The first version took the track for an attribute of the user if 80% of the users had one track, and refused 12 of 72 generated listening logs. It now requires over 95%, and five such users per track, and refuses one of them, which has 3 tracks.

**Cost.** While the training file is read, a file with unused columns takes 16 bytes per line and 8 per unused field. Two kinds of log now need `--columns`: one with a `broadcast_id` that determines the track,
and one in which each user repeats one of a few tracks on many days. Their values have the same structure as those of the misread files.
A second tester got `user_id,track_id,rating,bytes_sent` refused too. A column that is named as an ID is now trusted, as `a_track_id_is_read_although_an_unused_column_determines_it` tests.

**Still open.** The check needs evidence in the values. It misses a file that is tiny or has one user, a track that only `Album` and `Track #` identify together, row numbers that restart, a `user_score` that describes the user, and a line of totals.
It changes no case of `a_table_without_known_names_is_not_misread`: these have at most three lines of data.

**Tests.** `an_attribute_of_an_unused_column_is_not_read_as_the_track`, `an_attribute_of_the_user_is_not_read_as_the_track`, `row_ids_of_any_form_are_not_read_as_users` and `the_last_repeat_counts_if_the_unused_columns_describe_the_play`.
`a_wrong_reading_with_a_plausible_result_is_refused` and `a_column_that_only_resembles_track_ids_causes_no_refusal` are expected to fail.
