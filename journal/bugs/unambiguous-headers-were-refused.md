# Headers with one reading were refused

**Found by** a tester, a language model, with `duet train`.

**How it showed.** `user_id,track_id,rating,rating_source`, `user_id,artist_id,number_of_plays` and `user,artist,track,plays,last_played` needed `--columns`.

**Cause.** Any name with a rating's noun was a second rating, any unknown name competed with an artist, and times and row IDs distinguished equal titles.

**Fix.** A count of ratings is no second rating, nor is a text column unless its name ends in a rating's noun. A name with the noun of a missing role does not
compete with an artist. More names are times, and a first column of strictly increasing integers holds row IDs. Unsorted IDs in `id,user,song,rating` are still
refused, because they can identify tracks.

An attempt to read `stars,plays`, and titles beside `review` or an unsorted `id`, was undone. A tester showed that it trained on a track's mean and merged equal titles.

**Cost.** A file with titles and row IDs is parsed twice. `a_file_with_one_plausible_reading_is_not_refused` is expected to fail.

**Test.** `a_column_that_cannot_take_a_role_is_no_alternative` and `row_ids_and_times_do_not_distinguish_equal_titles`.
