# Column names among other words were ignored

**Found by** a tester, a language model, with `duet train`.

**How it showed.** Below `# columns: track user rating`, the users and tracks of a file with tabs or commas were swapped, and the exit status was 0.

**Cause.** A comment with spaces counted as a sentence unless it had as many words as the table has columns.

**Fix.** Three consecutive words that name the user, the track and the rating in another order cause a refusal.

**Cost.** A sentence with such words needs `--header false`.

**Test.** `three_consecutive_names_in_a_comment_can_be_a_header`.
