# Tracks with equal titles were merged

**Found by** a tester, a language model, with `duet train`.

**How it showed.** With `user,track_name,artist_names,rating` or `user,isrc,track_name,rating`, 30 tracks became 6, and the exit status was 0.

**Cause.** Only one column, with a name such as `artist` or `artist_name`, was compared between the lines of a title.

**Fix.** If the track column is named as a title or its values have spaces, every column is compared that is not named for the user, a rating or a time. A plain
`track` without spaces usually holds IDs, so only the columns with `artist` in their names are compared. `user,song,singer,rating` is therefore still merged if
no title in the first 100 lines has a space.

**Cost.** A file such as `user,track_name,rating,country` needs `--columns`. The reader keeps the compared fields of each track in memory.

**Test.** `equal_titles_are_refused_if_another_column_distinguishes_them`.
