# A comment with counts was taken for the header

**Found by** a tester, a language model, with `duet train`.

**How it showed.** Below `# ratings: 200, users: 20, tracks: 30`, the user IDs of a CSV file became ratings, and the exit status was 0.

**Cause.** A count was dropped as an annotation, like `:token` in `user_id:token`, which left three names.

**Fix.** A comment with two counts cannot select other columns than 1,2,3. The file is refused instead. A single digit is no count, because it can be a column
number.

**Cost.** Such a file needs `--columns` or `--header false`.

**Test.** `a_comment_with_counts_does_not_select_columns`.
