# The remaining column is taken for the rating

**Found by** a tester, a language model, in the code, and confirmed with `duet train`.

**How it showed.** `user_id,track_id,last_played,skip_count` trains on `skip_count`, and `user_id,artist_id,play_rank` on `play_rank`. The exit status is 0, and the summary names the column.

**Cause.** If a header had exactly three columns that were not times or row numbers, a role without a name went to the column in its position, unless a list of words ruled that out.

**Fix.** If the header names the user or the track, the third column is the rating only if its name has a word of feedback, such as `vote` or `frequency`, and none such as `rank`.
A header with no known name is still read by position, as 0.3.0 documents, so `cancion,usuario,nota` swaps users and tracks. The first attempt required known names for all
three roles. It was undone because it refused `user_id,music_id,rating`, and took the title of a review for the track.

**Cost.** A header such as `user_id,track_id,nota` needs `--columns`.

**Tests.** `a_file_without_a_rating_column_is_refused` and `a_column_with_an_unknown_name_is_not_misread`. `a_table_without_known_names_is_not_misread` is expected to fail.
