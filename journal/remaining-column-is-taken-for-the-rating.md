# The remaining column is taken for the rating

**Found by** a tester, a language model, in the code, and confirmed with `duet train`.

**How it showed.** `user_id,track_id,last_played,skip_count` trains on `skip_count`, and `user_id,artist_id,play_rank` on `play_rank`. The exit status is 0, and the summary names the column.

**Cause.** If a header had exactly three columns that were not times or row numbers, a role without a name went to the column in its position, unless a list of words ruled that out.

**Fix.** A header that names one role must name all three. Names that the position used to supply, such as `account`, `title` and `cnt`, are listed. A header with no known name
is still read by position, as 0.3.0 documents, so `cancion,usuario,nota` swaps users and tracks.

**Cost.** A header such as `user_id,anime_id,rating` or `source,target,weight` needs `--columns`. Of a tester's 140 generated files, 95 are read correctly, none is misread and 45 are
refused. Twelve of those have equal titles, and the other 33 have usable columns. Before, 93 were read correctly, 1 was misread and 46 were refused, 35 of them with usable columns.

**Tests.** `a_file_without_a_rating_column_is_refused` and `a_column_with_an_unknown_name_is_not_misread`. `a_table_without_known_names_is_not_misread` is expected to fail.
