# Correcting wrapped lanes

[docs/design/totals.md](../docs/design/totals.md#corrected-rows) describes the result, and derives the probability of a wrong row.

## The problem

On 33 workers of 4 cores for each operator, with 200,000 phones over 2,000,000 rows, release 0.4.0 took 7.5 s from a seal to its publication. The widened pass
took 4.5 s of that. It opened every upload again for about 4,000 rows, nearly all of which had one wrapped lane. The checksum's residual already names that lane.

The difficulty is exactness. Wraps at 8 bits leave 55 useful bits of the checksum, so a round may test only 2^15 wrong candidates before the probability of a wrong row exceeds 2^-40.

## Options

| Option | Result |
|---|---|
| A meet-in-the-middle search for any 4 lanes, accepted row by row | It has 679,120 candidates, or 2^-35.6 for each row that is beyond it. One hit already exceeds the limit. |
| A budget of candidates for each shard | 489 shards leave 32 each. All single lanes alone are 64. |
| Searching only rows whose lanes look small | It helps in practice, but gives no bound for other values. |
| A second checksum over the whole upload, shared in the clear | 16 bytes would confirm all corrections at once. It changes the key, any phone could make it fail in every round, and it needs the same fallback as the chosen option. |
| Widths so generous that no row wraps | The last line of the table below has 16% of the rows at 16 bits, and still 72 wraps. |
| **Corrections count only if every failed row of the round has one** | Chosen. The risk is that of one row, however many fail. |

Two facts make the last one work. The weights are fixed, so a test can show that no two patterns of up to 4 wraps have the same residual, and such rows carry no risk at all. And
a row beyond that nearly always finds no candidate, which starts a widened pass anyway, to which the corrected rows add little.

The first design had corrected shards wait for the primary's permission. That adds a barrier and two messages to every steady round. Shards are instead built at once, and the primary
withdraws them if a further pass is requested. Their builder keeps the opened totals, so the confirmation needs no second reduce, and no second build.

Sorting the lanes by magnitude cuts the search to 14,355 candidates: any 2 lanes, 3 of the largest 32, or 4 of the largest 22. A row with one wrap needs a few additions, so no table is needed.

Two cases are not corrected. With noise, a flip of bit 8 in the sample that goes into the checksum is exactly a wrap. And a residual whose low 32 bits are zero could be crafted to pass the range check.

## The predictor

A NumPy model drew Poisson counts for 2,000,000 rows with a Zipf exponent of 0.85, 175 rows a phone and Gaussian lanes. Each line is one run of 8 or 10 rounds, and the first two columns are its last round.

| 200,000 phones, deviation 7 | Rows at 16 bits | Wrapped rows | Rows beyond the search in rounds 2, 3, 4 and so on |
|---|---|---|---|
| Threshold 66, as in 0.4.0 | 6.7% | 3,413 | 14, 3, 0, 2, 0, 0 |
| Threshold 50 | 7.7% | 2,142 | 6, 0, 0, 1, 0, 0 |
| Threshold 40 | 8.5% | 1,524 | 5, 0, 0, 0, 0, 0 |
| Threshold 33 | 9.2% | 1,121 | 3, 0, 0, 0, 0, 0 |
| A ramp from 4/8 to 9/8 | 10.0% | 739 | 0, 0, 0, 0, 0, 0 |
| The mean square instead of the peak, from 36^2 | 7.8% | 1,739 | 0, 0, 0, 0, 0, 0 |
| A ramp from 3/8 to 8/8 | 16.1% | 72 | 0, 0, 0, 0, 0, 0 |

The threshold is now 36. The mean square predicts a little better, by about 1% of the rows, but it would change the meaning of the stored scores. A threshold changes only which width is recorded.
Round 2 has a prediction from one round only, and still had 4 such rows. It therefore widens a row at any score, which gave 12.1% at 16 bits and none beyond the search.

Benchmarks that scale the deviation instead of the phones keep their widened pass. With 20,000 phones of deviation 22, threshold 66 leaves 256 rows beyond the search and threshold 33 leaves 73,
with 7.4% and 12.3% of the rows at 16 bits. With 50,000 of deviation 14 it was 83 in round 2 and then 2 to 26 a round, and a run on separate machines did have a widened pass in each round.
With 12,000 phones of deviation 7, no row was beyond it at thresholds up to 50.

## The first two rounds

At 8 bits the first round has over 20,000 rows with more than 8 wraps, by the same model's counts, and each may pass with probability 2^-55. That alone is near the limit, and larger values exceed it.
So both rounds now have 16 bits, which makes their first pass about 1.7 times as long. An earlier entry held that memory forbids this. It had counted a second table beside the second accumulator, and those share one mapping.

Rows with over 32,767 contributions still wrap in their two count lanes, so a large first round keeps one widened pass. 48 candidates would correct those. That was dropped, because a false checksum
could then add 65,536 to the activity lane of an unchecked row, which the range check exists to prevent. [further-passes.md](further-passes.md) has the measured first rounds.

## Measured

`duet simulate` ran on 4 virtual CPUs of a busy Xeon (Emerald Rapids), with 300,000 rows, 2 one-thread workers for each operator, 3,000 phones a round of deviation 7, and 200 sessions.
The builds alternated three times, and every check passed. The second also had a few unrelated fixes.

| | Before | With the correction and 16 bits |
|---|---|---|
| Seal to publication of rounds 3 to 5, s | 8.6 to 11.8 | 3.6 to 4.7 |
| Of the first two rounds, s | 9.1 to 12.7 | 3.8 to 5.1 |
| Of the last round, on idle workers, s | 1.4 to 1.6 | 0.8 to 0.9 |
| Steady updates for each CPU-second | 71.6, 71.2, 71.0 | 74.0, 71.3, 76.4 |

These workers have no roles, so most of a publication's time is spent waiting for gaps.
