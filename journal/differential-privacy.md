# The differential-privacy mode

## Problem

The phone-side limits are heuristics. A guarantee needs noise on every row from each operator, a bound on what one phone
adds, and a rule that still learns when the count lane is noisy.

## Decisions

- **Three groups of lanes.** A count changes by 1 and a sum by up to 255, so noise of one size would bury the counts.
  Each group has its own bound and a third of the budget. Other splits were not tried.
- **A session limit on the phone.** Composing over rounds would charge a listener for rounds that they were not in.
  Sampling gives no amplification, because the operators know the lists.
- **Truncation instead of random rounding,** so that the bound holds for the integers that are uploaded.
- **`prio`'s sampler, at first.** It is exact, and so the same on every platform, which a retry on another worker needs. It takes
  16 microseconds a sample. [noise-sampler.md](noise-sampler.md) describes the table that replaced it.
- **Larger divisors.** Noise accumulates in rows that nobody corrects. The divisors grow with the noise of a whole run, so
  that such rows decode to nearly zero.

- **No app-supplied updates.** Up to 0.2.2, `prepare_rows` and `prepare_shares` neither clipped an update nor counted it
  as a session. Clipping would work for rows but not for opaque key shares, and would silently change what the app sent, so
  both now fail. `prepare_upload` also validates its input again: its fields are public, and the norm is bounded over
  the list of ratings, which assumes distinct rows.

## Tuning

Test RMSE at noise multiplier 2 and 10 epochs, with a rounded normal standing in for the sampler. The base has an
embedding bound of 20, a bias bound of 8, and decoded noise of 0.05 and 0.1.

| Change | MovieLens 100K | Amazon Digital Music | 20,000 generated listeners |
|---|---|---|---|
| Base | 0.9973 | 0.9514 | 0.7190 |
| Decoded embedding noise 0.2 | 1.1098 | 1.0089 | 0.7531 |
| Decoded embedding noise 0.02 | 0.9873 | 0.9475 | 0.7456 |
| Decoded bias noise 0.25 | 0.9900 | 0.9480 | 0.7183 |
| Embedding bound 8 | 0.9947 | 0.9505 | 0.7172 |
| Bias bound 4 | 0.9968 | 0.9403 | 0.7195 |
| No operator noise | 0.8970 | 0.8909 | 0.6629 |

The bounds became 10 and 4, and the decoded noise 0.04 and 0.2. No setting made the small sets useful: most of their
rows have fewer raters than the count noise. That is why the mode is off by default.

## Through the cluster, and the sampler's cost

At multiplier 2, 10 rounds of MovieLens 100K took 72 s through a local cluster, against 37 s without noise, and two
rounds of Last.fm took 53 s. The 8 cores were shared, so these show only that the mode runs at 17,000 rows.

No faster sampler was benchmarked. Any other one gives other noise for the same seed, so workers of two versions could
release two draws for one round, and their mean has less noise. A change would need a sampler version in the signed
parameters. An update of `prio` or `rand` could do the same unnoticed, so a test now pins the output.

## The rating rule's RMSE in 0.2.2

The rating rule of version 0.2.2 had this RMSE after 10 epochs of one round each. On the two small sets it loses half or more of what training gains, and ranks worse than popularity.

| Epsilon (multiplier) | Generated: 20,000 listeners, 1,000 tracks | MovieLens 100K | Amazon Digital Music |
|---|---|---|---|
| 10.2 (2) | 0.6689 | 0.9875 | 0.9364 |
| 3.7 (5) | 0.6948 | 1.0119 | 0.9596 |
