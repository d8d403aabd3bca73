# The remaining column is taken for the rating

**Found by** a tester, a language model, in the code, and confirmed with `duet train`.

**How it showed.** `user_id,track_id,last_played,skip_count` trains on `skip_count`, and `user_id,artist_id,play_rank` on `play_rank`. The exit status is 0, and the summary names the column.

**Cause.** If a header has exactly three columns that are not times or row numbers, `choose_columns` takes them by position. The
[fix that recognizes more names as times](unambiguous-headers-were-refused.md) widened this: the first file was refused before it, although it was misread with `timestamp` in place of `last_played`.

**Fix.** None was tried.

**Test.** `a_file_without_a_rating_column_is_refused`, which is expected to fail.
