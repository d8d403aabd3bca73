# Limiting what the sums reveal

## Problem

An operator sees each round's devices and each row's change. The limits were: at most 1% of singleton updates linked to the
same phone, and a device named at most twice as often as chance, with the sums exact and the RMSE limits of
`training-rule.md` kept. Device tokens have stable subjects, so unlinkable tokens were not an option.

The sections up to "Cost, and the minimum round size" led to version 0.1.0, which missed the limits on three sets. The
later ones led to the present rule. Figures are one seed unless stated. "AM/5" is Amazon Digital Music with 5 rounds an epoch. Naming is the worst multiple of chance.

## What was tried

| Rule | AM/5 linking | AM/5 naming | AM/5 RMSE | ML/1 linking | ML/1 RMSE |
|---|---|---|---|---|---|
| No protection | 44% | 506 | 0.8919 | 56% | 0.9061 |
| Gradient noise on rare rows (20% signal) | 5.4% | 309 | 0.8921 | 20% | 0.9045 |
| + rare rows once, a budget on repeats, bias noise | 10% | 5.2 | 0.8969 | 46% | 0.9050 |
| + 5% signal, 20 rare rows at first and then 2 a session | 5.8% | 4.3 | 0.8975 | 4.6% | 0.9025 |
| + 1 a session, 2% signal, repeats limited by rate | 1.8% | 1.3 | 0.9009 | 0.15% | 0.9076 |
| + masked noise of fixed size, age in sessions, smaller step | 0.57% | 1.2 | 0.9015 | 0.27% | 0.8966 |

- **Noise does nothing against naming.** The rounds in which a row changes are enough.
- **Contributing once was not enough either.** I expected rows with 10 or more contributors a round to be safe. A
  rater's gradient is nearly the same in every epoch, so summing a device's rounds finds it: 42 times chance. The evidence
  grows with repeats divided by rate, hence a threshold that rises with each repeat.
- **Contributing once made linking worse.** Fewer singleton updates remained, and a few large libraries made most of them:
  guessing alone was right 14% of the time on ML. No noise can go below that, hence the quota.
- **The length of the noise identified phones** (6% on ML) while it was proportional to the gradient.
- **Counting repeats per row failed for libraries above 300 ratings.** Sampling left them with unused repeats, which
  they spent alone after everyone else had stopped: 41% linking on ML/2. Counting sessions gave 22%, and treating every
  row of a sampled session as old gave 2.6%.
- **The rater count cannot say whether a row is frequent,** since it never falls. A spare lane now counts contributions.

## The first-session quota

| Quota, and what happens to the rest | ML linking in a round | ML RMSE | Latest Small RMSE |
|---|---|---|---|
| 150, then 1 a session | 6.0% | 0.8963 | 0.8746 |
| 60, never | 1.7% | 0.8989 | 0.8799 |
| 30, never | 1.5% | 0.9017 | 0.8858 |
| 30, then 1 a session | 0.3% | 0.8982 | 0.8828 |
| 40, then 1 a session, threshold 2 instead of 3 | 0.4% | 0.8977 | 0.8766 |

The later single rows cannot be linked within a round, so they also dilute the rate. On ML the first round alone has
only about 200 singleton updates, of which 1% to 2% are linked. The last line was kept.

The large quota applies only in the deployment's first epoch. Later, the lists show which few devices are new. This
follows from reasoning; the evaluation has no late joiners.

## The last contributors

A run with 20,000 generated listeners and 2,500 tracks has almost no rare rows, and exposed another leak. As the
threshold passes a row's rate, its raters stop, and the phones with the oldest measurement go on alone.

| Change | Singleton updates | Linking | Naming of singleton updates |
|---|---|---|---|
| None | 148 | 24% | too few to tell |
| Higher threshold for old measurements | 196 | 19% | 4.9 |
| Threshold raised at random by up to 50% | 871 | 5.3% | 2.9 |
| Noise by the margin over the threshold | 148 | 4.3% | too few to tell |
| Noise by the margin, and a random repeat term (kept) | 1,611 | 0.6% | 1.8; 3.4 and 4.0 on other seeds |

Naming stays above its limit there. The likely reason is that the lists show which devices can still be contributing,
which says nothing about which of them rate the row. Untried: a stopping rule that depends on the row's lanes alone, so
that all raters stop in the same round; and a lane that sums contribution times, to show a falling rate sooner.

## Cost, and the minimum round size

With one round an epoch, turning every limit off changed RMSE from 0.8970 to 0.8969 on ML and from 0.6761 to 0.6761 on
6,000 generated listeners. With 6 rounds an epoch the generated set went from 0.6927 to 0.6754. ML with 10 rounds an
epoch costs most: 0.931, against 0.897 with no protection. Privacy was given priority there.

The masked signal share sets how fast a new model starts, and is all that rare rows learn their embeddings from. On
50,000 generated listeners with 50 rounds an epoch, 2% gave RMSE 0.7240 with 0.24% linking, and 10% gave 0.6993 with
0.43%. The default of 5% is for rounds of 1,000. Rounds of 200,000 could probably afford much more, but there is no
setting for it.

Linking passes 1% on ML at 472 phones a round and stays below it, within a round, at 943. The minimum is 1,000.

## Second attempt: the starting point

Worst of 5 seeds: ML linked 1.08% in a round and 1.21% across rounds, and FilmTrust (FT) 1.67% and 2.13%. The evaluation
then gained churn, and tracks up to all rows instead of 2,000. Churn exposed a larger leak than any known one: 4.6%
linking on 20,000 x 2,500 and 8.6% on 10,000 x 1,250. Phones that had been away long measured a high mean rate on many
rows whose other raters had stopped, and sent nearly noiseless gradients to all of them.

## Stopping together, and trusting a measurement

Each line adds to the one before. Linking is in a round, under churn.

| Change | 20,000 x 2,500 | 10,000 x 1,250 |
|---|---|---|
| Version 0.1.0 | 4.6% | 8.6% |
| The lanes decide (`A / C` against `C / E`), and the measured rate is only a veto | 2.2% | |
| Noise up to a rate of 200 instead of 20, and the first-session quota 12 | | 0.95% |
| The rate discounted by `E / rounds since the last fetch` | | 0.14% |

Two uses of the spare lane were designed and not built. A stop flag needs a new field in every row's history, and lets
the most frequent uploader stop a row for everyone. A sum of contribution times confuses staleness with a falling rate,
and phones of version 0.1.0 would not write it.

With 16 added to the threshold for each repeat, list intersection on AM/5 named at 1.37 on average and 2.03 on one seed
of five. With 32 it was 1.06 and 1.26 over eight. That cost 0.7249 to 0.7295 in RMSE on 10,000 x 10,000.

## Linking by chance

With no signal at all in rare rows, FT still linked 1.12% across rounds, exactly the chance rate. So noise could not
help, and the question was who makes the singleton updates. Means of 4 to 6 seeds, one round an epoch:

| Change | FT chance across rounds | FT worst seed | Latest Small RMSE |
|---|---|---|---|
| First-session quota 40 | 1.11% | 1.70% | 0.8759 |
| Quota 20 | 0.67% | 0.83% | 0.8791 |
| Quota 12 | 0.51% | 0.98% | 0.8830 |
| Quota 12, then 3 a session (ML: 2.2% in a round) | 0.77% | 0.88% | 0.8763 |
| Quota 12, and a row with two raters starts without a measured rate | 0.53% | 0.72% | 0.8768 |
| The same, quota 10, later rows in half of the sessions | 0.39% | 0.77% | 0.8815 |
| Quota 10, and cover | 0.09% | 0.39% | 0.8771 |
| Quota 20, and cover also in the first session (kept; 20 seeds) | 0.11% | 0.25% | 0.8751 |

No quota got below about 0.4%, which I put down to the few FT phones that have rare films at all. I resisted cover at
first, for three reasons that shaped it:

- **Cover that skips the count lane hides nothing,** and would only enlarge the denominator. So it counts as a rater, and
  the evaluation also scores the guesses that start from real ratings.
- **Cover in every session would bury the tail.** At full scale it would add 20 raters to every row in each epoch. Hence
  16 rows for a phone, and acceptance in proportion to a row's raters.
- **Cover that is sent once makes a real rater repeat alone,** since the row then seems to have two raters. So a phone
  keeps its cover rows, and repeats them when they are frequent.

Fetching 4 or 16 candidates instead of 1 was worse: cover collided, fewer singleton updates remained, and the worst seed in a
round went from 0.34% to 0.75% and 0.58%. A first-session quota of 24 reached 1.02% on one ML seed of 16.

## Naming on the dense set

I had blamed the last contributors. Once they stopped together, singleton updates were still named at 3.3 and 3.6, first by
direction and then by residual, and I took that for luck with 2,000 guesses. It was not. The phones of the first rounds
see no counts, so they keep many rare rows and make most later singleton updates, and those methods favor those phones.

| Cover goes to | Singleton updates | Naming of singleton updates, mean | Worst seed |
|---|---|---|---|
| Rows with fewer than 2 raters | 2,630 | 3.59 | one seed |
| Also rows whose lanes forbid repeats (5 seeds) | 24,000 | 1.98 | 2.37 |
| Any row, if the devices vary (3 seeds, kept) | 97,000 | 1.08 | 1.16 |

The second line seems to fail because cover itself raises `C` until the lanes allow repeats again, while the measured
rate still forbids them. Cover does not remove what the lists say about who has ratings left; `docs/design/privacy.md` lists
that as not defended.

A first session that takes rows by their estimated chance of being alone gave RMSE 0.7327 on 10,000 x 10,000, against
0.7404 for a fixed quota. The same budget in later sessions raised linking on AM/5 from 0.27% to 1.19%, and was dropped.

## Cost of the second attempt

| Test RMSE | Version 0.1.0 | Now |
|---|---|---|
| ML, AM and Last.fm, one round an epoch | 0.8970, 0.8907, 0.8092 | 0.8968, 0.8923, 0.8097 |
| AM/5 | 0.9021 | 0.9095 |
| 20,000 x 2,500, 20 rounds an epoch | 0.6587 | 0.6669 |
| 10,000 x 10,000, 10 rounds an epoch | 0.7178 | 0.7293 |
| 10,000 x 10,000, with churn | not run | 0.7683 |

ML now holds both limits in rounds of 95, but FT links 1.14% in rounds of 200, and 1.18% from ratings in rounds of 500.
The minimum stays at 1,000.

## The length of a singleton update

A rare row's noise has a fixed norm, and up to 0.2.2 its step was divided by `1 + 0.1 repeats`. So the length of a singleton update
gave its sender's session count, and the lists give that count for every device. No method compared the two. The step on a rare
row is now constant, and `duet leakage` has the method. Its advantage over chance, with seed 0:

| Data set | Round size | Epochs | Decaying step, unit 64 | Constant step, unit 8 | RMSE before | RMSE after |
|---|---|---|---|---|---|---|
| 10,000 x 10,000, churn | 1,000 | 10 | 3.35 | 1.02 | 0.7683 | 0.7680 |
| goodbooks, churn | 1,000 | 30 | 4.51 | 1.31 | 0.8391 | 0.8392 |
| goodbooks | 268 | 100 | 1.09 | 1.00 | 0.8316 | 0.8319 |

The unit has almost no part in this: a constant step at unit 64 gave 1.00 in the first and last lines. The last line was a wrong
choice of experiment. Without churn every listed device has had the same number of sessions, so there is nothing to match.

With a constant step the method names the newest devices. They do have more rare rows left, which is the advantage that remains,
and 1.6 on Amazon with churn. The step on a frequent row still decays with the phone's repeats. Such a row is alone only just after it loses its raters.

## Further measurements of 0.2.2

The next figures are from version 0.2.2, whose step on a rare row decayed, and without the method that matches lengths. The first
line is a 200th of 40 million listeners, 2,000,000 tracks and 200,000 phones a round, and 90% of its singleton updates are cover.

| Data set | Round size | Seeds | Linking in a round | Across rounds | From ratings | Naming / chance | Test RMSE |
|---|---|---|---|---|---|---|---|
| Generated: 200,000 listeners, 10,000 tracks | 1,000 | 1; naming 3 | 0.02% | 0.00% | 0.20% | 1.22 | 0.6628 |
| Generated: 20,000 listeners, 2,500 tracks | 1,000 | 5 | 0.01% | 0.00% | 0.00% | 1.27 | 0.6667 |
| | 1,000, churn | 5 | 0.03% | 0.02% | 0.03% | 1.43 | 0.6948 |
| Generated: 10,000 listeners, 1,250 tracks | 1,000 | 4 | 0.02% | 0.02% | 0.00% | 1.32 | 0.6598 |
| MovieLens Latest Small | all | 20 | 0.18% | 0.40% | 0.44% | 1.00 | 0.8751 |
| FilmTrust | all 1,495 | 20 | 0.33% | 0.25% | 0.89% | 1.00 | 0.7847 |
| | 499 | 5 | 0.42% | 0.12% | 1.18% | 1.45 | 0.7870 |
| | 187 | 5 | **1.14%** | 0.10% | 2.42% | 1.19 | 0.7909 |
| Amazon Office | all 3,699 | 5 | 0.21% | 0.42% | 0.70% | 1.00 | 0.8727 |
| | 1,233 | 5 | 0.09% | 0.02% | 0.20% | 1.22 | 0.8765 |
