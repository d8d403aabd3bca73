# The phone's training rule

## Problem

The operators may only add updates: no server optimizer and no averaging. The goal was a test RMSE within 1% of tuned
centralized matrix factorization after 10 epochs, with one set of constants: 0.9042 on MovieLens 100K (ML), 0.9041 on
Amazon Digital Music (AM) and 0.8196 on Last.fm 2K (LF). The limits of `sum-leakage.md` had to hold at the same time.

All figures are one seed in plaintext. Seeds differ by about 0.002 on ML, so smaller differences are not evidence.

## Starting point

Rows store sums and a rater count. The phone solves a ridge regression and sends a gradient with step 2, damped by
`(versions since its last upload + 1) / 8`. With 10 rounds an epoch that gave ML 0.8988, AM 0.8935 and LF 0.8154.

## One round per epoch

Rounds of 94 phones cannot be private, and ML has only 943 users. I expected that 10 full-batch steps from a random start
would be far too few. That was wrong: the starting rule gave 0.9030, even with its damping stuck at 1/8. So `duet train`
puts every phone in every round by default.

Without the damping, a step of 2 was too large:

| Embedding step | 1 | 1.5 | 2 | 2.5 | 3 | 2, decaying by 0.05 | 2, decaying by 0.15 |
|---|---|---|---|---|---|---|---|
| ML | 0.8975 | 0.8992 | 0.9076 | 0.9154 | 0.9248 | 0.9001 | 0.8973 |

Small rounds and the music sets prefer a larger step, so it starts at 1.7 and decays by 0.1.

## Constants

Each line changes one thing from a base of ML 0.8968, AM 0.8924, LF 0.8168.

| Change | ML | AM | LF | Kept |
|---|---|---|---|---|
| Weight decay 64 to 45 | 0.8967 | 0.8917 | 0.8160 | 50 |
| Ridge 0.75 to 0.6 | 0.8967 | 0.8916 | 0.8161 | 0.7 |
| Uncertainty term 0.75 to 0.5 | 0.8991 | 0.8923 | 0.8135 | see below |
| Track bias prior 5 to 8 | 0.8973 | 0.8944 | 0.8148 | no |
| Listener bias prior 2 to 1 | 0.8968 | 0.8967 | 0.8141 | no |
| Initial scale halved, doubled | 0.8966, 0.8979 | 0.8925, 0.8926 | 0.8171, 0.8169 | no |

LF pulls against the others because most of its variance is between listeners, so its residuals are small. Instead of
constants for each data set, the phone estimates its own variance `w`. From a base of 0.8973, 0.8915, 0.8149:

| Scaled by `w`, cumulatively | ML | AM | LF |
|---|---|---|---|
| The listener bias prior, raised to 2.5 | 0.8973 | 0.8912 | 0.8160 |
| The uncertainty term | 0.8976 | 0.8913 | 0.8110 |
| The ridge | 0.8997 | 0.8931 | 0.8104 |
| The gradient, by `1 / w` | 0.9003 | 0.8949 | 0.8125 |

I expected the prior to matter, and it did not. Only the uncertainty term is scaled.

Two more sets were added as a check: FilmTrust passed at once, and MovieLens Latest Small did not (0.8833 against a
limit of 0.8762). With every privacy limit off it reached 0.8693, so the loss is withheld contributions to its many rare
tracks. Lowering the frequent threshold from 5 to 2 for full rounds brought it to 0.875 to 0.878, which straddles the limit.

## The weight of a noisy gradient

A noisy gradient was weighted by 1.5 times its signal share, whatever the row. But the noise of `C` raters averages out,
so the weight now grows with `C`. RMSE on 10,000 generated listeners in rounds of 1,000:

| Weight / signal share | `1.5 + C / 50` | `1.5 + C / 20` | `1.5 + C / 8` |
|---|---|---|---|
| 10,000 tracks | 0.7337 | 0.7295 | 0.7258 |
| 1,250 tracks, with churn | 0.6777 | 0.6736 | 0.6715 |

With one round an epoch, a constant term of 3 instead of 1.5 took Latest Small from 0.8781 to 0.8777, and a noiseless
rate of 8 instead of 20 took it to 0.8770 and LF from 0.8110 to 0.8092. Trusting the rater count in place of a measured
rate gained nothing (0.8770 either way).

Amazon Office and Amazon Toys were first run after every constant was fixed. Both were within 1% of centralized
factorization (`docs/reference/learning.md`).

## Stability and overflow

The count is capped at 2^20 so that sums stop growing. By calculation, a row with 40 million raters then takes a third of
a full step in each round, and 17 rounds of staleness make that 5.5 steps in flight, where a delayed linear system is
stable only below pi/2. The damping by the phone's own upload interval does not see this. It was replaced by a damping
from the row's measured rate. Damped steps are below one lane unit, which is why rounding is random.

An overflow bound from the dynamics would need assumptions about the data. Instead the phone clamps each increment and
never pushes a saturated sum outward, which gives a one-line proof (`row.rs`).

## Ranking

Ordering by predicted rating lost to popularity everywhere, because a rating does not say what a listener would play.

| NDCG@10 | ML | AM | LF | FilmTrust |
|---|---|---|---|---|
| Popularity | 0.130 | 0.016 | 0.083 | 0.487 |
| Predicted rating (starting rule) | 0.082 | 0.005 | 0.044 | |
| `ln(1 + C)` + prediction | 0.148 | 0.020 | 0.094 | 0.505 |
| + 1 x cosine to the rated tracks | 0.174 | 0.029 | 0.124 | 0.514 |
| + 2 x cosine | 0.187 | 0.033 | 0.136 | 0.476 |
| + 4 x cosine | 0.192 | 0.035 | 0.138 | 0.437 |

A weight of 1.5 beats popularity on all five sets. The first rating generator chose tracks independently of taste, and
there the ranking lost to popularity (0.232 against 0.315), because the cosine is then noise. The generator now lets
taste affect what is played, as the real sets do.

## Its cost in 0.2.2

On one AMD EPYC core, at best of repeated runs, training on 300 rows takes 0.9 ms and generating 2,000,000
initial rows takes 0.17 s.

## The rating rule at 200 rounds an epoch, in 0.5.0

Small rounds cost quality, because phones withhold more; [privacy.md](../docs/design/privacy.md#measurements) has the figures. With about 200 rounds an epoch, the small sets predict worse than
biases that are trained centrally on all ratings, which the [ranking rule](../docs/reference/ranking.md#quality) does not. Each figure is from one seed.

| Data set | `--round-size` | Test RMSE | Biases alone |
|---|---|---|---|
| goodbooks-10k | 268 | 0.825 | 0.852 |
| Million Song Dataset, 10,000 songs | 545 | 0.752 | 0.757 |
| Amazon Digital Music | 28 | 0.899 | 0.897 |
| Last.fm 2K | 10 | 0.8154 | 0.8152 |
| MovieLens 100K | 5 | 0.9665 | 0.9414 |
