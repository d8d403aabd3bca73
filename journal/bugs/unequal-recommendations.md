# Equal calls gave different recommendations

**Found by** the project's own records.

**How it showed.** A listener with 5,000 ratings got different results from two equal calls of `recommend`. The records also noted that a
deleted rating is still sent from the outbox.

**Cause.** Each call drew a new sample of 300 ratings.

**Fix.** The ratings are sorted by row and sampled with a fixed seed. Training still draws a secret sample. The outbox is unchanged: its
upload is sealed and may already be in a round, so a replacement could count twice. docs/reference/sdk.md says when a deleted rating stops being sent.

**Cost.** One sort.

**Test.** `recommendations_depend_only_on_the_set_of_ratings`.
