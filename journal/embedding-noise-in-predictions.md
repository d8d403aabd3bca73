# At 200 rounds an epoch, biases alone predicted better

**Found by** a reviewer that is a language model, on two public data sets that the project does not have. **It is partly fixed.**

**Causes.** Generated ratings show three.

1. The listener's vector fitted the privacy noise in the embeddings. On ratings with nothing but biases that cost 1.0% of RMSE.
2. The penalty on the listener's bias was too strong if most of the variance is between listeners, as with play counts.
3. In small rounds phones withhold most rare rows, so the tracks' biases rest on fewer ratings than a baseline's.

**Fix.** Only `Listener::fit` changes, so nothing that leaves the phone does. It suppresses the small eigenvalues of the Gram matrix, scales the vector by its leave-one-out
fit, and adapts the penalty on the bias. Smaller steps, and weight decay in first contributions, lost more on ratings with factors than they gained on ratings without.

| RMSE at 200 rounds an epoch | Before | After |
|---|---|---|
| Generated, with large listener biases and 5 to 20 ratings each | 0.770 | 0.753 |
| goodbooks-10k | 0.8289 | 0.8276 |
| Million Song Dataset | 0.7545 | 0.7542 |
| MovieLens 100K | 0.9820 | 0.9805 |
| Amazon Digital Music | 0.9085 | 0.9093 |
| Last.fm 2K | 0.8258 | 0.8245 |

The new penalty helps a baseline too. Against biases that use it, the model was still 0.8% worse on 10,000 listeners of the first kind.

**What is left.** The third cause is open. In `training_with_200_rounds_an_epoch_beats_biases_alone`, rounds of 5 phones send 52,323 first contributions for 156,520 ratings.
The model's biases alone give 0.867, the whole model 0.850 and the baseline 0.840. Of 23 variants of the steps, the decay and the penalties, none was below 0.849.

[Calibrating the biases](bugs/predictions-trusted-every-bias.md) narrows the gap on public data, but not in that test.

| RMSE at 200 rounds an epoch | Before | Calibrated | Biases alone |
|---|---|---|---|
| goodbooks-10k | 0.8276 | 0.8246 | 0.852 |
| Million Song Dataset | 0.7542 | 0.7517 | 0.757 |
| MovieLens 100K | 0.9809 | 0.9665 | 0.9414 |
| Amazon Digital Music | 0.9087 | 0.8991 | 0.8971 |
| Last.fm 2K | 0.8245 | 0.8154 | 0.8152 |

Further changes of the training rule were measured with seed 8, and none was kept. Only more singleton updates gain over 1%, and they weaken privacy, as do the two changes before them.

| Change | The test's generator | MovieLens 100K, validation lines |
|---|---|---|
| None | 0.8636 | 0.9761 |
| Ridge 0.3 | 0.8675 | 0.9764 |
| Ridge 1.5 | 0.8643 | 0.9763 |
| Gain `C / 10` | 0.8665 | 0.9760 |
| Gain `3 + C / 3` | 0.8620 | 0.9772 |
| Gain `3 + C / 30` | 0.8678 | 0.9752 |
| The gradient tripled before clipping | 0.8635 | 0.9753 |
| No noise on the residual | 0.8622 | 0.9728 |
| 20 expected singleton updates in a first session, instead of 10 | 0.8468 | 0.9640 |
| 40 of them | 0.8271 | 0.9506 |

**Cost.** A fit has one more matrix-vector product for each rating.

**Tests.** `embeddings_that_hold_only_noise_cost_less_than_half_a_percent` and `large_listener_biases_are_learned_from_small_libraries`.

## The prediction in 0.5.0

**Prediction.** The embeddings hold privacy noise, so `Listener::fit` regularizes differently. Its ridge is 0.12 plus the mean eigenvalue of the Gram matrix, and it applies
the ridge's shrinkage twice. It then scales `p` by how well that predicts each of the listener's ratings from the others. The penalty on `c` is `w / (0.25 + 0.1 mean(z)^2)` instead of 2.
Of `N > 300` ratings, a phone uses 300 evenly spaced quantiles, and multiplies the 0.12 by `max(0.1, 300 / N)`.

Before that fit, the phone calibrates the biases, except in the differential-privacy mode. It regresses `z` on `b` and on `C / (C + 30)`, both centered, and adds the result to every track's bias.
The two slopes have the priors `cbrt(w / 0.7) - 1` and 0, with the penalties 15 and 2.5.

**Ranking.** `Listener::rank` orders candidates by `ln(1 + C) + b + q.p + k cos(q, m)`: popularity, the predicted
rating, and similarity to the rated tracks. `k` is at least 1.5. It is the amount by which the rated tracks' own cosines exceed the
candidates', divided by the variance of the latter, so embeddings that separate them well outweigh popularity.
