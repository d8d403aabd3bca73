# Tracks with equal titles were merged

**Found by** a tester, a language model, with `duet train`.

**How it showed.** With `user,track_name,artist_names,rating` or `user,isrc,track_name,rating`, 30 tracks became 6, and the exit status was 0.

**Cause.** Only one column, with a name such as `artist` or `artist_name`, was compared between the lines of a title.

**Fix.** If the track column is named as a title or its values have spaces, every column is compared that is not named for the user, a rating or a time. A plain
`track` without spaces usually holds IDs, so only the columns with `artist` in their names are compared.

Any other column is compared if it is constant for at least 10 titles with several users, and for four times as many as it varies for. A name such as `singer` or `duration_ms`
needs less evidence, and also counts if most of its values have one title and several users.
Titles with a digit and no space count as IDs. An attempt to compare all columns but a list of names was undone: it refused files with `scrobbled_at`,
`device` or `row_id`. Equal titles are therefore still merged beside an unknown name if few titles repeat.

**Cost.** A file such as `user,track_name,rating,country` needs `--columns`. The reader keeps the compared fields of each track in memory, and makes one more pass to find them.

**Test.** `equal_titles_are_refused_if_another_column_distinguishes_them`, `equal_titles_with_different_durations_are_not_merged` and
`a_column_distinguishes_titles_only_if_it_is_constant_for_most`.
