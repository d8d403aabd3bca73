# The plausibility guard

This describes the first design. The guard no longer reverses by history: see [the reason](bugs/reversed-honest-ratings.md).

## Problem

In 0.2.2, one upload of large values to the 300 most popular rows of goodbooks took test RMSE from 0.829 to 1.465 for good. A proof of bounded values
would add more bytes than the upload has, and would not stop forged counts within the bounds. So the operators test the public sums.
Figures below are the excess of test RMSE over the clean run's, 5 rounds after the upload. `docs/design/guard.md` has the final ones.

## Limits that fail at once must follow from the rule

A reversal cancels honest contributions too. If an honest change failed a statistical limit at once, the phones would send the same change again, and the row would never learn.
So only limits that follow from the rule's clipping and noise fail at once. Every statistical limit makes a suspect, which fails only if
the round differs from both of its neighbors. Both rounds are reversed, because first contributions in the second one copy the poisoned row.

The price is that two uploads in consecutive rounds pass as a hit: one persistent device costs 32%. Requiring a hit to last longer would
not stop a persistent device either, and would reverse short real hits. It was not built.

## Reversal needed two changes on the phone

Both were found by reading the rule, before any run.

- Phones measure a row's rate from its activity lane. With one round an epoch a reversal makes that rate zero, so nobody would contribute, and the rate would stay zero.
  After a reversal the phones now restart from the rater count.
- A phone counts itself once. A reversed first round would leave the count too low for good, and the weight decay too high. The mark now names the reversed
  rounds, and the phone counts itself again. It does so only on a frequent row, or else an operator with one phone could make raters repeat a rare row.

With both, random values cost MovieLens 0.26% in round 0 and at most 0.04% in rounds 1, 2, 4 and 10. With 5 rounds an epoch they cost 0.86% in round 3, because the two lost rounds are 40% of an epoch.

## The embedding

| Test of the embedding's step | Tuned upload on MovieLens, round 4 | Round 10 | False failures on generated ratings with 4 factors |
|---|---|---|---|
| Like the bias: the next round's target is less than half as far | 9.4% | 15.4% | 59 |
| The next step continues less than half as far; young rows get a drift of 4 more | 0.24% | not run | 0 |
| The same with 5 more | 0.46% | 0.48% | 0 |

The first guess was wrong in both directions. The step of 1.7 makes honest rows overshoot and come back, while a row of large random values is pulled back only slowly.
Honest drifts reached 0.8 with 8 factors, 1.7 with one, and 3.9 with one factor, no noise and nearly every track rated. They occur while each rater has contributed once or twice,
so the allowance is divided by that number. With 4, the last of those sets had one false failure at 2 rounds an epoch, and with 5 it has none. In round 1 the allowance still admits
a tuned upload that costs 3.8%. Testing only the part of the step that is orthogonal to the row would not help: it was 1.6 of the honest 1.7.

## Clusters

One row may not fail by chance in 10^11 trials, so its limits admit about 16 forged raters. But an upload matters only if it changes many rows, and dozens of
mild outliers in one block of 1,024 rows are no chance. Blocks keep the result independent of the shard size.

| Upload | Limits for single rows | With clusters |
|---|---|---|
| Amazon, rounds of 28, round 1,000, a hit with large values | 5.9% | 0.0% |
| The same, tuned | 4.3% | 1.4% |
| Amazon, round 40, a hit with large values | 17.0% | 9.8% |
| goodbooks, round 0, tuned | 6.9% | 2.1% |

Counting the row's earlier mean as 4 contributions against the suspect, and accepting blocks with little traffic as evidence, took the third line on to 2.1%. The last line includes both. On the public data sets the most outliers
in an honest block were 6, where 21 make a cluster. The search for tuned uploads treats rows independently, so it does not find an upload that stays just below the cluster size in each block.

## Honest spikes

- A closed row can become frequent again for one round, so the expected count is at least a share of the raters.
- In the first epoch a new phone sends up to 300 rows and a returning one sends one. The share of new phones is not public, so it is estimated from the block's other rows.
- One kind remains. The churn model lets a tenth of the tracks lose 95% of their raters in one round. In runs of at most 8 epochs of one round, that can be round 2, right after
  those raters have started, and those rows fail: 850 on goodbooks with 4 epochs. Exempting round 1 would admit any forged hit in it.

## Where the state is stored

A third file for each shard would add half as many synced writes to a publication. The state instead follows the rows of the serving shard, which makes that file 2.5% larger. The mark
replaces the width scores in the row's annotations, so a marked row's width is predicted from its last change alone.

## Narrower limits and marks for unconfirmed counts

This variant was measured, and is not in the product, because it makes rounds 0 and 1 worse. It has four parts.

- A suspect's mark holds the contributions above the expected number, and phones subtract them before they choose their noise. In a unit test, 5,000 forged raters then no longer remove the noise.
- A restored row gets a mark, and phones estimate its rate from the rater count once. Without it, a phone stops repeating after a restore by one epoch, at 1 and at 200 rounds an epoch.
- A surge's reference grows with the median confirmed surge of its block. That takes the false failures under churn on goodbooks from 850 to 17. Requiring a cluster in rounds 0 and 1 takes them to 0.
- Clusters get narrower limits. In the differential-privacy mode, a shortfall of an eighth refutes a bias step, because clipped residuals undo a forgery only slowly.

| Data set | Round | Faulty, before | After | Forged, before | After | Tuned, before | After |
|---|---|---|---|---|---|---|---|
| goodbooks | 0 | 0.47% | 0.82% | 0.87% | 0.86% | 2.11% | 1.57% |
| goodbooks | 10 | 0.14% | 0.17% | 0.12% | 0.12% | 0.52% | 0.42% |
| MovieLens | 0 | 0.45% | 1.77% | 0.89% | 1.89% | 0.40% | 0.46% |
| MovieLens | 1 | 0.33% | 0.09% | 0.11% | 1.79% | 3.83% | 1.75% |
| MovieLens | 10 | 0.01% | 0.00% | 0.00% | 0.00% | 0.64% | 0.09% |
| Amazon | 40 | 0.05% | 0.06% | 3.29% | 1.89% | 7.79% | 5.19% |
| Amazon | 1,000 | 0.00% | 0.00% | 0.06% | 0.00% | 1.41% | 0.84% |
| MovieLens with noise | 4 | 0.83% | 0.57% | 8.92% | 0.91% | 37.10% | 3.06% |

The causes of the regressions were not isolated. Probably a row that starts late after a reversal is marked and loses one more round of learning, and the growth correction admits a forged hit in round 1.

Still narrower limits reverse honest rows. A bias limit of `0.125 n + 2.8 sqrt(n)` with a surge margin of 1 took the tuned upload on Amazon to 2.5%, but 24 honest MovieLens rows failed at 3 rounds an epoch.

## The marks against forged counts in 0.5.0

| The mark | Is set | A phone |
|---|---|---|
| Gives the **confirmed rate**: the recent contributions without surges | From a surge until the next round confirms it, or the row has had 16 times as many other contributions | Believes no higher rate. |
| **Closes** the row | If its lanes make it frequent only with imported raters, or its traffic has not lasted | Treats the row as rare. |
| Gives the rate of a restored row | For two epochs after an exact restore of a row that had traffic | Uses it in place of its own measurement. |

Traffic has lasted if, in the current and the preceding epoch, `rounds_per_epoch / 8` rounds had 4 or more contributions, and at least 13. One device can be in 12 of those rounds, so it cannot make a rare row frequent.
On a row that is frequent anyway, it can raise the rate by what it claims, which at 200 rounds an epoch is less than one contribution a round.

Several devices can make a rare row frequent (`many_forging_devices_make_no_rater_repeat_a_rare_row`). So can one if an epoch has fewer than 26 rounds, because 3 rounds are then enough, or 2 in an epoch of up to 4.
With one round an epoch, the confirmed rate is the highest that two recent rounds attest.
