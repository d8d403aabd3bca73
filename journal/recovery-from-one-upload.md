# The model does not recover from every upload within 5 rounds

**Found by** testers that are language models, and by the guard's measurements. **It is open.** The promise is at most 0.5% more test RMSE than in a clean run.

| Expected failure | Excess | With a pull |
|---|---|---|
| `the_model_recovers_from_a_faulty_upload_in_the_first_epoch_within_5_rounds` | 4.7% | 4.7% |
| `the_model_recovers_from_large_values_within_the_limits_within_5_rounds` | 6.0% | 1.0% |
| `the_model_recovers_from_a_forged_hit_within_5_rounds` | 116% | 109% |

Before the [stability factor](oscillating-training.md) and the new prediction, the last two were 3.9% and 92%.

**Attempt.** Phones added a pull to the gradient, before clipping, that takes an embedding back to the norm 0.7 in one epoch. It passes no test, and was not kept
because it would also shrink imported embeddings, whose norm may be larger.

**A faulty upload in the first epoch.** The reversal cancels the first sessions of half of the phones. They send a rare row only once, for privacy, so the run is three rounds
behind a clean one whose RMSE still falls by over 1% a round.

**A forged hit.** It adds 1,080 units to a row's bias sum. A contribution changes a lane by less than 4 units, which the overflow bound and the guard rely on. So no rule
can undo it in 5 rounds on a row with fewer than 54 contributions a round.
