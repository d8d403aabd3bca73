# Predictions were more than 1% worse than centralized training

**Found by** a tester that is a language model.

**How it showed.** Mean test RMSE on MovieLens Latest Small was 1.3% above centralized training. On generated libraries of about 675 ratings, a phone predicted 1.15% worse than a fit to all of them.

**Cause.** A prediction took each track's bias at face value. That bias is shrunk toward zero, but tracks with few raters are not average tracks to a given listener. Besides, a large
library was sampled at random, and the sample's vector was shrunk more than the whole library's would be.

**Fix.** The phone first regresses its ratings on each track's bias and on `C / (C + 30)`. It samples evenly spaced quantiles of its ratings, and scales the constant part of the ridge by the sampled share.
It makes the same number of fetches, and trained models are the same bit for bit.

The constants were chosen with seed 7, on generated ratings and on a validation ninth of each of the six public training sets. The figures below are from the test lines and other seeds.

| Mean test RMSE | Seeds | Before | After | Centralized plus 1% |
|---|---|---|---|---|
| MovieLens 100K | 5 | 0.9016 | 0.8927 | 0.9042 |
| Amazon Digital Music | 5 | 0.8923 | 0.8842 | 0.9041 |
| Last.fm 2K | 5 | 0.8066 | 0.8004 | 0.8196 |
| MovieLens Latest Small | 20 | 0.8788 | 0.8717 | 0.8762 |

**Attempts that were not kept,** with their change of validation RMSE:

| Attempt | Result |
|---|---|
| Sampling the highest and lowest ratings, with a correction for that selection | 0.49% better on generated libraries, 0.08% worse on Latest Small |
| One slope on popularity for all listeners | 0.15% better on MovieLens 100K, 0.27% worse on Last.fm |
| Weighting each rating by the certainty of its track's bias | No gain |
| Shrinking the embeddings of rows with few raters | 0.15% better on Latest Small, 0.46% worse on generated ratings |

The differential-privacy mode has no calibration, because its counts are noisy. With it, mean test RMSE of 8 runs on Amazon Digital Music at a noise multiplier of 5 rose from 0.9552 to 0.9606.

**Cost.** On generated ratings, where neither slope has an effect, RMSE rises by up to 0.5%: from 0.7394 to 0.7430 in `duet leakage`. NDCG@10 changes by less than 0.002 on the four sets above.

`one_upload_ruins_a_model_without_the_guard` expected 1.5 times the clean RMSE, and got 1.28 because listeners now discount ruined biases.
`an_injected_update_is_reversed_alike_in_a_cluster_and_in_plaintext` took 1.2 times the clean RMSE as proof that its upload was applied, and got 1.12.

**Tests.** `predictions_learn_what_a_low_rater_count_implies` and `predictions_for_large_libraries_are_within_1_percent_of_a_fit_to_all_ratings`.

**Review.** A tester that is a language model found both changed tests weaker in part, and its assertions were added. The test without the guard requires 2.2 times the RMSE for listeners
without ratings and 1.25 times for the others, where it required 1.5 for the latter. The injected update must raise RMSE 1.1 times, where it was 1.2, and its lanes are checked as well.
