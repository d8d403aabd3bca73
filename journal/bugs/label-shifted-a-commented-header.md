# A label shifted a commented header

**Found by** a developer, a language model, in the errors for generated files.

**How it showed.** Below `# Format: user track rating`, a table of four columns with spaces was read from columns 2, 3 and 4. The exit status was 0.

**Cause.** The comment was the header, and `Format:` was the name of its first column.

**Fix.** With spaces, a comment is the header only if its first word names a role, a time or an ID. Any other comment [never selects columns](commented-header-was-ignored.md).

**Cost.** A table with spaces below `# session user track rating` needs `--columns`.

**Test.** `a_label_in_a_comment_does_not_shift_the_columns`.
