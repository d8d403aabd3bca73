# An export of rows assumed the rating rule

**Found by** a tester that is a language model, with the real program.

**How it showed.** For a copy of a ranking model's `model.npy`, the error advised `--unit`. The export then succeeded, with norms of 0.002 to 0.008 of the right ones.

**Cause.** Such a file holds no settings, and the command took the default rule.

**Fix.** `--unit` needs `--objective`. The lanes alone do not show the rule.

**Test.** `trained_rows_are_exported_in_the_scale_of_their_run`.
