# Tracks with equal titles were merged

**Found by** a tester, a language model, with `duet train`.

**How it showed.** With `user,track_name,artist_names,rating` or `user,isrc,track_name,rating`, 30 tracks became 6, and the exit status was 0.

**Cause.** Only one column, with a name such as `artist` or `artist_name`, was compared between the lines of a title.

**Fix.** Unless the track column is named as an ID, every other column is compared over the whole file. Only a name that is known to describe the user or one rating is exempt, so an
unknown name causes a refusal. If every track is an integer, only the columns named for a track, an album or an artist are compared.

The first fix looked for titles by a space in the first 100 lines, and exempted every name with a word of time. It still merged titles beside `singer` and `duration_ms`.

**Cost.** A file such as `user,track,rating,device` needs `--columns` unless its tracks are integers. The reader keeps the compared fields of each track in memory.

**Tests.** `equal_titles_are_refused_if_another_column_distinguishes_them`, `equal_titles_with_different_durations_are_not_merged` and
`a_column_with_an_unknown_name_distinguishes_equal_titles_on_any_line`.
