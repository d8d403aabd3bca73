# A matrix of users and tracks is read as a list of ratings

**Found by** a tester that is a language model, with `duet train`.

**How it shows.** A pivot table from pandas trains with exit status 0. The ratings of its first track become track IDs.

**Cause.** A first line with numbers is data, and without names the first three columns are used.

**Fix.** Unless a header names all three columns or `--columns` selects them, a table is refused if it starts like `user_id,1,2,3`, or if one of its
first lines has 10 numbers. A narrower matrix without such a first line cannot be told from a list with further columns, and is read as one.

**Cost.** A list with 10 numeric columns and no names needs `--columns`.

**Test.** `a_matrix_of_users_and_tracks_is_refused`.
