# Rating files: read only what is stated

## Problem

Three generations of heuristics chose the user, track and rating columns from their values: whether a column was constant for a title, whether
an unused column told repeats apart, whether the rows resembled a matrix. Each generation fixed the files that the preceding one misread, and
refused some honest ones. Four expected failures remained, with 14 misread files and 10 refused ones. A misread file is the worst outcome,
because training succeeds and reports a plausible RMSE.

## Options

| Option | Result |
|---|---|
| A fourth set of heuristics | Not built. `cancion,usuario,nota` and `mood,track_id,rating` have the same values as a correct file, so no test of values can refuse them. |
| Always require `--columns` | Not built. Every published data set would need it. |
| Known names, or a fixed contract without a header | Chosen. It refuses 13 of the 14 misread files, and reads the 20 layouts in `published_layouts_are_read`. |

The fourteenth is a line of totals, `All,All,6`, which is a valid rating. A file without a header that has the track first is valid too.

The cost is that `user_id,music_id,rating`, `account,song,count` and `user,track,rating,country` now need `--columns`. The error prints the
numbered columns and an example, so that costs one more command.

## Details that were not obvious

- The first draft required an ID suffix on the user too before it allowed other columns. That refused ListenBrainz's export, which has
  `user_name` beside `recording_mbid`. A user name is an account's key, so only the track must be an ID.
- One test of values stays. A file without a header whose first column never repeats in 100 lines is refused. Without it,
  `row,user,track,time` satisfies the contract and the tracks become ratings, which 0.4.0 refused.
- A log has no number, so "a line with no number is a header" fails for it. A first line of two fields with no digit and no known names is
  refused until `--header` settles it. `#1fan,Home` is refused for the same reason, where it would be skipped as a comment.
- `user_id,track_id,nota` is no log. Reading it as one would turn dislikes into likes, so a log may have only times beside its IDs.
- Separator detection counted lines with a number. In a six-column log without one, the title `Echo Part 2` made the space win, and the error
  reported two columns. A tab now wins whenever it splits most lines, and a space never wins if another separator remains inside its IDs.
- The decoding of bytes is unchanged. Windows-1252 is documented input of a released version, and Book-Crossing is published in it.

The reader went from 1,843 lines to 1,315.
