# Ordinary comments were refused

**Found by** a tester, a language model, with `duet train`.

**How it showed.** A file that started with `# 20 users, 30 tracks, 200 ratings` or `# Format: user, artist, plays` was refused.

**Cause.** The [check for a commented header](commented-header-was-ignored.md) took counts for names, and read `Format: user` as the name `format`.

**Fix.** A label of one word is removed first, and a comment with two counts is skipped.

**Cost.** None. A comment such as `# Music ratings dataset` is [still refused](unambiguous-headers-were-refused.md) above a table with spaces.

**Test.** `a_comment_with_a_label_or_counts_is_skipped`.
