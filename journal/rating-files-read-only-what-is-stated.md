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

## What is refused in 0.5.0

Any other file is refused with the line and the cause. These options settle it, and each applies to both the training file and the test file:

| Cause | Option |
|---|---|
| The file does not follow those rules. The error lists its columns. | `--columns 2,1,3`, or `--columns 2,1` for a log |
| A file without a header has a comment that names a role, a first field such as `id`, or 100 lines and no repeated user, like row numbers. | `--columns`; for the first two also `--header false` |
| With `--header true`, a comment names the columns and the line below it has a number. | Omit `--header`, or remove the comment |
| A line has more or fewer fields than the header or the first line, or a first line of data spans several lines with no header above it. | `--columns` |
| Every rating is at least 10,000,000, like a date or a timestamp. | `--columns` |
| An ID is `NA`, `NaN` or `NULL`. | `--columns` reads it as an ID |
| One file has no header, and also fits the other file's columns, which are not 1,2,3. | `--columns`, or add the header |
| Two separators split the lines into ratings, as in `ann,music::track::17,5`. | `--separator` with `comma`, `tab`, `semicolon`, `double-colon`, `pipe` or `space` |
| A line starts with an unquoted `#` or `%`, and has the fields of a rating, as in `#1fan,7,5` or, below another line of the table, `#1fan,7,`. | `--comments true` skips such lines, and `--comments false` reads them |
| With a tab or `::`, some quotes seem to enclose fields and others to be part of an ID, in one file or between the two. | `--quotes true` reads them as in CSV, and `--quotes false` keeps them |
| The first line is `0,1,2`, or it has no number but resembles the data, or the first line of a log has no digit and no known names. | `--header true` or `--header false` |
| A rating is like `1,234`, or it is like `2.400` among whole numbers or play counts. | `--decimal-separator point` or `--decimal-separator comma` |

Other faults must be corrected in the file: a missing or invalid field, a quote that is not closed, an ID that is `\N`, `<NA>` or `#N/A` or was
rounded to `9.78044E+12` or `1.23456e+07`, and test IDs that mostly match only in another notation, such as `7.0` for `7`.
A file may be compressed with gzip. A Parquet file is read like a table whose header has its columns' names, so line 2 is its first row.
Other compressed files, JSON and workbooks are recognized and refused.
