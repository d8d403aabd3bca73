# The quotes of a tab-separated file were guessed

**Found by** a tester that is a language model.

**How it showed.** The tracks `"Heroes"` and `Heroes` merged if the file began with the first, and a test file could be read differently from its training file.

**Cause.** A majority of each file's first 100 lines decided whether quotes enclose fields.

**Fix.** Every line is evidence, and nothing is counted. If there is evidence for both readings, in one file or between the two, the files are refused until `--quotes` is given.

**Cost.** A quoted field with a tab or a line break, among other quoted fields, now needs `--quotes true`. A file that a program could have written is still read
as that program meant it, so an unquoted file whose only title with quotes is `"Hey, Jude"` loses them unless `--quotes false` is given. No reader can tell those files apart.

**Tests.** `quotes_in_a_tab_separated_file_do_not_depend_on_the_order_of_lines`, `quotes_with_two_readings_are_refused_until_the_option_settles_them` and
`a_column_that_a_program_has_quoted_loses_its_quotes` in `duet-training`.
