# Missing values were skipped or became IDs

**Found by** a tester, a language model, as leads.

**How it showed.** The lines `#1fan,7,` and, below a header with no known name, `a,x,NA` were skipped. All lines with the user `NULL` or `\N` became one user. The exit status was 0.

**Cause.** A line with `#` and no rating was always a comment. Only the first line without a number was compared with the data, although a later one could become the header. IDs were not checked.

**Fix.** Such lines are refused until `--comments` or `--header` is given. The markers of SQL, pandas and spreadsheets are refused as IDs.

The first version also refused the names `None`, `NA` and `NaN` and the title `NULL`, which are text again.

**Cost.** A user named `NULL` needs `--columns`.

**Test.** `a_line_with_a_missing_value_is_refused`.
