# A track's aggregate was taken for the user's rating

**Found by** a tester, a language model, with `duet train`.

**How it showed.** With the header `user_id,track_id,rating,user_rating`, the model was trained on the tracks' means, and the exit status was 0.

**Cause.** The name without a prefix won, and a second rating was reported only if the name with a prefix had won.

**Fix.** Any second column with a rating's noun in its name makes the header ambiguous, unless it is named as an aggregate, an ID or a time. One preference
remains: a plain `rating` to a plain name such as `plays` or `label`. Beside a column with an unknown name, the file is refused if the
rating has one value for each track and tracks repeat at least 10 times. Beside `liked`, a value such as 3.85 replaces the repeats. Refusing every unknown column would refuse most files with more than three.

**Cost.** A header with `rating,score` or `stars,plays` needs `--columns`.

**Test.** `a_header_with_two_ratings_is_refused` and `a_rating_that_depends_only_on_the_track_is_refused_beside_an_unknown_column`.
