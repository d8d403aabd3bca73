# Another column replaced a missing one

**Found by** a tester, a language model, with `duet train`.

**How it showed.** With `artist,track,plays` the artists became users, and with `user_id,track_id,artist_id` the IDs became ratings. The exit status was 0.

**Cause.** A role without a name went to the column in its position, whatever that column's name said. An unknown column did not compete with an artist if such
a role needed it.

**Fix.** A header that names one role [must name all three](remaining-column-is-taken-for-the-rating.md). An unknown column competes with an artist or an album. The first fix
ruled out only names with the noun of another role, and still read `genre,track_id,rating`.

**Cost.** A header such as `user,track,user_liked` needs `--columns`.

**Test.** `a_missing_role_is_not_given_to_a_column_with_another_meaning`.
