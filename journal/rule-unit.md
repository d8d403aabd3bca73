# The unit of the training rule

## Problem

A row is cheapest to evaluate when its total in a round fits in 8 bits. With 64 lane values for 1, only 28% of the rows
that changed in a round of goodbooks did.

## Measurements

From `compare_units`, over 10 epochs. The first three sets have one round an epoch and are means of 5 seeds. The last two
have 200 rounds an epoch and one seed.

| Test RMSE | 64 | 16 | 8 | 4 |
|---|---|---|---|---|
| MovieLens 100K | 0.89717 | 0.89725 | 0.89723 | 0.89781 |
| Amazon Digital Music | 0.89233 | 0.89233 | 0.89233 | 0.89242 |
| Last.fm 2K | 0.80965 | 0.80969 | 0.80975 | 0.81004 |
| goodbooks | 0.82932 | 0.82931 | 0.82931 | 0.82942 |
| Million Song Dataset | 0.75449 | 0.75451 | 0.75453 | 0.75461 |

| Changed rows that fit | 64 | 16 | 8 | 4 |
|---|---|---|---|---|
| MovieLens 100K | 56.2% | 93.5% | 98.8% | 99.9% |
| Amazon Digital Music | 87.2% | 99.9% | 99.99% | 100.0% |
| Last.fm 2K | 81.8% | 99.9% | 99.98% | 100.0% |
| goodbooks | 28.0% | 82.0% | 97.1% | 99.8% |
| Million Song Dataset | 54.0% | 96.3% | 99.6% | 99.99% |

At 8, RMSE rises by at most 0.0001 and NDCG@10 falls by at most 0.0005. At 4, MovieLens loses 0.0006 of RMSE, for under 3% more rows.
So the default is 8. Rounds of 200,000 phones were not measured, and their popular rows have larger totals.

## What else depends on the unit

- **Version 0** is scaled with it. Otherwise the initial embeddings would be 8 times as large.
- **The limit on an increment** is `4 * unit - 1`, so it clips the same real values.
- **The differential-privacy mode keeps 64.** It truncates, so that the norm bound holds for the integers. A bound of 10 over 100 rows
  leaves 0.125 for a lane, which is a single step at unit 8. Its noise would not fit in 8 bits at either unit.

## Keeping existing deployments

| Question | Options | Choice |
|---|---|---|
| The deployment ID hashes the settings | A new hash domain for new deployments; an encoding that omits 64 | The second, because one codec also keeps a stored `Listener` readable. Another unit follows the byte 2, which no `Option` starts with. |
| A hand-written `duet.toml` without the key may be old or new | Require the key; look for an existing profile; a new format version | The format version. Requiring the key breaks every file, and an import computes its hash before any profile exists. |
| `model.npy` has nowhere to name its unit | Read `report.json` beside it; always write unit 64 | Unit 64. A file that was moved would otherwise decode 8 times too small, with no error. The conversion is exact. |

## The units 64 and 8 on five data sets, in 0.3.0

| Data set | Rounds an epoch | Seeds | RMSE at 64 | RMSE at 8 | Fit at 64 | Fit at 8 | Fit at 8 in the worst epoch |
|---|---|---|---|---|---|---|---|
| MovieLens 100K | 1 | 5 | 0.8972 | 0.8972 | 57.9% | 98.8% | 94.0% |
| Amazon Digital Music | 1 | 5 | 0.8923 | 0.8923 | 87.2% | 99.99% | 99.9% |
| Last.fm 2K | 1 | 5 | 0.8097 | 0.8098 | 90.3% | 99.99% | 99.96% |
| goodbooks-10k | 200 | 1 | 0.8293 | 0.8293 | 94.6% | 99.8% | 97.9% |
| Million Song Dataset, 10,000 songs | 200 | 1 | 0.7545 | 0.7545 | 97.8% | 99.98% | 99.8% |

"Fit" is the share of all rows, over all rounds of 10 epochs, whose total fits in 8 bits in the embedding lanes and in 16 in
the others. goodbooks-10k is by Zygmunt Zajac (2017), and the play counts are from the Million Song Dataset Challenge
(McFee et al., 2012). To repeat a line, run:

```sh
cargo run --release -p duet-training --example compare_units -- TRAIN TEST ROUND_SIZE SEED_COUNT
```
