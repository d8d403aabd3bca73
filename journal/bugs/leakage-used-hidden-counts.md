# `duet leakage` used counts that no operator sees

**Found** by a tester that is a language model.

**How it showed.** With `--noise-multiplier 64`, naming succeeded 154 times as often as chance, where epsilon allows 1.65, and the command failed.

**Cause.** The methods got each row's true number of contributors, and only the rounds in which it had any. The differential-privacy mode publishes neither.

**Fix.** A recorded change now has the count that an operator sees, which in that mode is the noisy change of the rater count, and every row changes in every round. The true
contributors only score the guesses.

**Cost.** In that mode the evaluation keeps a change for every tracked row and round. The default mode's figures are unchanged.

**Tests.** `the_differential_privacy_mode_is_evaluated_without_the_true_contributor_counts`. `too_little_operator_noise_lets_the_operator_name_devices` shows that the evaluation can still fail.
