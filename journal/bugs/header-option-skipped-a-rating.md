# `--header true` skipped a rating

**Found by** a tester, a language model, with `duet train`.

**How it showed.** With `--header true` and `# track,user,rating`, 199 of 200 ratings were read, with users and tracks swapped.

**Cause.** The option selected the first line that is not a comment, even if the comment was the header.

**Fix.** The file is refused if that line has a number and a comment above it has the form of a header. The comment is not selected, because the option exists
for headers with numbers, such as `0,1,2`.

**Cost.** A header with a number below such a comment requires removing the comment.

**Test.** `the_header_option_does_not_skip_a_rating_below_a_commented_header`.
