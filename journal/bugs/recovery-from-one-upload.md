# The model does not recover from every upload within 5 rounds

**Found by** testers that are language models, and by the guard's measurements. **It is open.** The promise is at most 0.5% more test RMSE than in a clean run.

| Expected failure | Excess | With a pull |
|---|---|---|
| `the_model_recovers_from_a_faulty_upload_in_the_first_epoch_within_5_rounds` | 4.7% | 4.7% |
| `the_model_recovers_from_large_values_within_the_limits_within_5_rounds` | 6.0% | 1.0% |
| `the_model_recovers_from_a_forged_hit_within_5_rounds` | 116% | 109% |

Before the [stability factor](oscillating-training.md) and the new prediction, the last two were 3.9% and 92%.
With calibrated predictions the three are 4.8%, 5.9% and 33%.

**Attempt.** Phones added a pull to the gradient, before clipping, that takes an embedding back to the norm 0.7 in one epoch. It passes no test, and was not kept
because it would also shrink imported embeddings, whose norm may be larger.

**A faulty upload in the first epoch.** The reversal cancels the first sessions of half of the phones. They send a rare row only once, for privacy, so the run is three rounds
behind a clean one whose RMSE still falls by over 1% a round. One round behind would already be 1.4%.

The reversal also removes the counts that would have made the rows frequent, so most of them get no repeats. On MovieLens 100K they have 6% of a clean run's contributions five rounds after
an upload in round 1. These changes were measured with two rounds an epoch and [calibrated predictions](predictions-trusted-every-bias.md). None was kept, and the last two weaken privacy.

| Excess after an upload in round 0 | The test | MovieLens 100K | Last.fm 2K |
|---|---|---|---|
| No change | 4.80% | 4.55% | 0.85% |
| 1.4 times the step on a reversed row | 4.78% | 4.56% | 0.85% |
| A phone whose only fetch had a pending mark measures the rate from version 0 | 4.72% | 4.68% | 0.79% |
| That, and phones ignore that a row is closed | 4.74% | 3.83% | 0.65% |
| Both, and a second session sends rare rows as a first one does, reversed ones included | 2.51% | 0.06% | 0.21% |

Calibration raised the excess on goodbooks-10k in round 0 from 0.33% to 0.56%, because the clean run gains more from it: 0.8741 to 0.8672, against 0.8770 to 0.8720.

**A forged hit.** It adds 1,080 units to a row's bias sum. A contribution changes a lane by less than 4 units, which the overflow bound and the guard rely on. So no rule
can undo it in 5 rounds on a row with fewer than 54 contributions a round.
