# A saved table removed the wrong tracks

**Found by** a tester that is a language model, on real processes.

**How it showed.** `duet catalog remove --rows-file` took a pandas index, the header `0` and both halves of `1,200` for rows, and removed them for good. It refused a byte order mark.
`duet catalog add` took a matrix of 64 by 3 for 64 tracks.

**Cause.** Commas and white space were interchangeable in the file, and any width up to 64 was padded.

**Fix.** A file has one entry on each line, or one line. Text that is also a table or a grouped number is refused, and so is a leading `0`. `encoding_rs` decodes the bytes.
A matrix that is narrower than the model is refused if its transpose would be valid too, or if it has one column.

Two cases cannot be told from valid input: a transposed matrix of exactly 64 tracks, and a table of one line whose index is not 0.

**Tests.** `an_ambiguous_file_is_refused_with_its_cause`, `a_saved_column_gives_its_rows_or_is_refused` and `bad_input_names_its_cause_and_changes_nothing`.
