# A header in a comment was ignored

**Found by** a tester, a language model, with `duet train`.

**How it showed.** Below `# track,user,liked`, as `numpy.savetxt` writes a header, users and tracks were swapped, and the exit status was 0.

**Cause.** A comment was the header if it named all three columns with the table's separator, and was skipped otherwise.

**Fix.** A comment that has the form of a header, with any separator, goes through the rules for a header. The file is refused unless they give columns 1,2,3.
Such a comment never selects other columns, because it can be a sentence.

**Cost.** A sentence with as many words as the table has columns, such as `# MovieLens user ratings`, can need `--header false`.

**Test.** `a_comment_that_can_be_a_header_with_other_columns_is_refused`.
