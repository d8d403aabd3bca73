# A log lost lines, and a rating column was ignored

**Found by** a tester that is a language model, with the unchanged program.

**How it showed.** `duet train` skipped a log's lines that start with a title such as `#9 Dream`, even in Parquet. With a column `last_rating` or `(No column name)`, every rating became 1.

**Cause.** A first field with a space always counted as a comment. Those names passed for a time or an index, so the file was read as a log.

**Fix.** After the header or the first line of data, such a line follows `--comments`, and is refused without it. A log is refused if a further column after its first ID holds a number that is no time.

**Test.** `no_line_of_a_log_is_taken_for_something_else`.
