# A matrix of users and tracks is read as a list of ratings

**Found by** a tester that is a language model, with `duet train`.

**How it shows.** A pivot table from pandas trains with exit status 0. The ratings of its first track become track IDs.

**Cause.** A first line with numbers is data, and without names the first three columns are used.

**Not fixed.** No fix has been tried.

**Test.** `a_matrix_of_users_and_tracks_is_refused` is expected to fail.
