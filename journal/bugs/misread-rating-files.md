# Rating files were misread

**Found by** testers that are language models.

**How it showed.** `duet train` succeeded on twelve files with other ratings than they held, and refused two valid ones with a false cause. For example,
`ann,music::track::17,5` became a rating of 17.5, and `user_id,artist,title,plays` trained on artists.

**Cause.** Each heuristic took its best guess even when a second reading fitted as well. Comments also voted on the separator.

**Fix.**
- Every separator that splits most lines is a candidate. The header, a number in the rating column and IDs without another candidate's separator narrow them down.
  If two remain, the file is refused until `--separator` is given. Trying a whole parse with each was rejected, because one invalid rating would hand the file to the wrong separator.
- A line that can be a comment or a rating is refused until `--comments` is given. Quotes, Matrix Market and a bare marker before a space decide it without the option.
- Only listed words may precede a rating's name, and a track or rating column that has a plausible alternative is refused.
- A file without a header is refused if it also fits the different columns of the other file.
- A file with lines in two encodings is refused.
- With a tab or `::`, one quoted title no longer turns on quoting ([quotes-were-guessed.md](quotes-were-guessed.md)).

**Cost.** Some files that were read correctly by chance now need an option.

**Tests.** New cases of `every_layout_gives_the_same_ratings`, `identifiers_are_kept_as_written`, `an_ambiguous_file_is_refused_until_the_named_option_settles_it` and
`other_formats_are_named`, and `a_file_without_a_header_is_refused_if_it_fits_the_other_files_columns`, in `crates/duet-training/tests/training/rating_files.rs`.
