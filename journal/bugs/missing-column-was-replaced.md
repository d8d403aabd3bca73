# Another column replaced a missing one

**Found by** a tester, a language model, with `duet train`.

**How it showed.** With `artist,track,plays` the artists became users, and with `user_id,track_id,artist_id` the IDs became ratings. The exit status was 0.

**Cause.** A role without a name went to the column in its position, whatever that column's name said. An unknown column did not compete with an artist if such
a role needed it.

**Fix.** A column is not taken by position if its name has the noun of another role, nor for the rating if it is named as an ID or an aggregate. An unknown
column always competes with an artist or an album, which replaces the special case for `title` and `name`. `genre` is known to describe a track, but `mood,track_id,rating` is still read, because to the
reader it has the same form as `account,track_id,rating`.

**Cost.** A header such as `account,artist,plays` or `user,track,user_vote` needs `--columns`.

**Test.** `a_missing_role_is_not_given_to_a_column_with_another_meaning`.
