# An artist column with a prefix was not compared

**Found by** a tester, a language model, with `duet train`.

**How it showed.** With `user_name,listen_track_name,listen_artist_name,listen_count`, 30 tracks became 6, and the exit status was 0.

**Cause.** The [fix for equal titles](equal-titles-were-merged.md) skipped every column with the noun of a user or a rating in its name.

**Fix.** A column whose name ends in the noun of an artist is compared whatever precedes it. So is a text column with a rating's noun, such as
`stream_artist_names`.

**Cost.** Such a file needs `--columns`.

**Test.** `an_artist_column_with_any_prefix_distinguishes_equal_titles`.
