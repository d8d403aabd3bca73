# Headers with one reading were refused

**Found by** a tester, a language model, with `duet train`.

**How it showed.** `user_id,track_id,rating,rating_source`, `user_id,artist_id,number_of_plays` and `user,artist,track,plays,last_played` needed `--columns`.

**Cause.** Any name with a rating's noun was a second rating, any unknown name competed with an artist, and times and row IDs distinguished equal titles.

**Fix, in part.** A count of ratings is no second rating, nor is a text column unless its name ends in a rating's noun. `stars` ranks with `rating`. A column that has a role does not
compete with an artist. Times, reviews and an `id` column of distinct integers do not distinguish titles. A comment with the form of a header is still refused: above a table with
spaces, `# Music ratings dataset` has the same form as `# who rating what`.

**Cost.** A file with titles and row IDs is parsed twice. The [counts of refused files](remaining-column-is-taken-for-the-rating.md) include these cases.

**Tests.** `a_column_that_cannot_take_a_role_is_no_alternative`, `row_ids_and_times_do_not_distinguish_equal_titles` and `a_header_with_one_plausible_reading_is_not_refused`.
`a_file_with_one_plausible_reading_is_not_refused` is expected to fail.
