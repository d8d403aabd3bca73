# Stale uploads left a wrong rater count after a reversal

**Found by** a tester that is a language model.

**How it showed.** Two rows with 120 and 60 raters ended with the counts 60 and 120.

**Cause.** A phone compared the reversed round with the version that it had trained on, and not with the round of its ack. It also compared them modulo 2^16, so a later mark could match an old contribution.

**Fix.** The ack replaces the version in the phone's record by its round. A mark is at most 2^15 rounds old, so the fetched version gives its whole round. A cover row that becomes a rated one no longer records
a round, because that contribution does not count the phone. The stored format is unchanged.

**What stays open.** An upload of random values early in a run costs more than 0.5% of test RMSE five rounds later: up to 1.23% in the tester's four cases, and 1.44% before. Its rows lose the
honest contributions of its round, which [cannot be separated](honest-contributions-in-a-reversal.md), and those of the next. An expected failure in the training tests shows it.

**Test.** `a_phone_counts_itself_again_only_if_the_round_of_its_ack_is_reversed`.
