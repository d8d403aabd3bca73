# A matrix of users and tracks is read as a list of ratings

**Found by** a tester that is a language model, with `duet train`.

**How it shows.** A pivot table from pandas trains with exit status 0. The ratings of its first track become track IDs.

**Cause.** A first line with numbers is data, and without names the first three columns are used.

**Fix, in part.** Without `--columns`, a table is refused if it starts like `user_id,1,2,3`, or if one of its first lines has 10 numbers, or 100 if the header names all three
columns. A second tester found that the first version refused the ID `user:196`, and read a matrix with the titles `Song` and `Stars`.

A narrower table without known names is refused if no first field repeats in the whole file and three or more numbers follow it, none above 10. Without that limit, a test file with one line for each user was refused. Three matrices are still
read as lists, because they have the form of one: a matrix of two tracks, a narrow one with larger values, and one of fewer than 10 tracks without a column of users.

**Cost.** A list with that many numeric columns needs `--columns`, as does one with no names, four columns of small numbers and one line for each user.

**Tests.** `a_matrix_of_users_and_tracks_is_refused`, `a_narrow_matrix_of_users_and_tracks_is_refused` and `a_table_with_a_repeated_user_is_not_a_matrix`.
`a_table_without_known_names_is_not_misread` is expected to fail.
