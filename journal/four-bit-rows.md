# Rows of 4 bits

The first pass is over half of the servers' CPU time, and it is near its roofline, so only fewer AES blocks could shorten it. Under the ranking rule every lane of a contribution is -1 or 1,
and most rows get few contributions in a round. [docs/design/totals.md](../docs/design/totals.md#rows-of-4-bits) describes the result.

Times are nanoseconds for each key and row at 2,000,000 rows, on an Intel Xeon (Emerald Rapids) whose hyperthreads other jobs kept busy. Variants ran at once on one CPU and measured their own CPU time, which repeats within about 2%.

## The roofline

One AES block took 0.85 ns at either vector width. The counts include the tree's 13 rounds. The times are of 32 keys without a range check.

| Width | AES rounds | Their time | Measured with AVX-512 | With AVX2 |
|---|---|---|---|---|
| 4 | 43 | 3.7 | 4.5 | 7.2 |
| 8 | 61 | 5.2 | 6.3 | 10.3 |
| 16 | 95 | 8.1 | 10.0 | 15.1 |
| 32 | 177 | 15.0 | 20.9 | 32.8 |

A row of 8 bits also has about 50 other vector operations with AVX-512, and a processor has two ports for them and the rounds. So Gaussian values, which need 8 bits, have no gain left in this construction.

## The encoding

| Option | Result |
|---|---|
| Planes of 4 bits in the key | Every wider row would have to join nibbles, under all rules. |
| Send `(d + 1) / 2`, and two of those in a byte | Holds any 15 contributions. But an even lane beside an activity of 1 has no encoding, so a key's meaning would depend on the rule, in the SDK, the evaluator and the plaintext trainer. |
| **Lane `j` carries `v(j) + 12 v(j + 32)`** | Holds any 9. It is a bijection at every width, so all keys use it, any values stay exact, and only the prediction knows the rule. |

The price is the parity bit, which a bijection cannot remove. We estimate that halving would give 4 bits to about 80% of the rows in rounds of 200,000, against 60%. That is 6% of the pass there, and little in smaller rounds.

The share of rows with a wrap, for random signs:

| Weight | 8 | **12** | 14 | 16 | 20 |
|---|---|---|---|---|---|
| 10 contributions | 26% | 0.1% | 5.6% | 31% | 3.4% |
| 16 | 76% | 16% | 47% | 80% | 33% |

Three things follow from the pairs. Accumulators hold them, and are converted when they are read, or around keys of format version 2. A checked row needs 8 more multiplications. And the 4 keys of a 512-bit vector
are skewed in twos instead of fours, so that the first two blocks stay in the first two vectors, which costs one operation a row.

## Correction

| Search | Rows beyond correction at 16 contributions | At 24 | At 32 |
|---|---|---|---|
| None | 16% | 67% | 93% |
| All subsets of the 14 least certain pairs, each with its second smallest value | 0.6% | 12% | 41% |
| **Up to 4 wraps, among the second and third smallest values** | 0 of 100,000 | 0.7% | 17% |
| The same with the fourth smallest too | 0 of 100,000 | 0.6% | 16% |

We expected the first search to suffice. Its failures are pairs near a corner of their lattice cell, where the third value is as near as the second. The chosen search is that of 8 bits, with the same 14,355 candidates.

## Prediction

The statistic is the mean square of a change's lanes, not its activity, because phones that agree make a sum grow faster than its square root. A model drew 175 rows for each phone with a Zipf exponent of 0.85.
Cells are the share of rows at 4 bits, and the expected rows beyond correction in a round.

| Phones a round | After 1 round, limit 3 | 2 rounds, limit 4 | 3 rounds, limit 5 | 7 rounds, limit 6 | The same with limit 8 |
|---|---|---|---|---|---|
| 200,000 | 25%, 0.017 | 36%, 0.005 | 49%, 0.006 | 60%, 0.007 | 71%, 0.11 |
| 60,000 | 74%, 0.003 | 83%, 0.001 | 88%, 0.003 | 90%, 0.001 | 93%, 0.04 |
| 4,000 | 99%, 0 | 99%, 0 | 99%, 0.001 | 100%, 0 | 100%, 0.001 |

If all phones send one row the same strongest signal, the last limit leaves 5 such rows at 200,000 phones, and the round has a widened pass. So does any quiet row that suddenly gets 30 contributions, where 8 bits held over 1,000.
The first two rounds after a change from the ranking rule have a widened pass over most changed rows.

## The kernel

| Leaves and blocks in a step | AVX-512 | AVX2 |
|---|---|---|
| **2 leaves of 3 blocks** | 4.51 | 7.29 |
| 3, 3 and 2 leaves | 4.55 | 7.35 |
| 4 leaves | 4.66 | 8.22 |
| 4 leaves of 2 blocks, and then 8 head blocks | 4.66 | 7.71 |
| A row of 8 bits | 6.30 | 10.36 |

Six chains do not fill two AES units with a latency of 4, so an idle AMD core may prefer the second variant. That was not measured.

Deriving the first AES round of all blocks from two by blending columns saves 2 of 61 rounds. In a timing-only version it gained nothing on AVX2, and lost up to 7% on AVX-512.

## Not built

- **2 bits,** which a second level of pairs would give. They hold about 2 contributions, and a rate that low cannot be predicted from a few rounds of one row.
- **Only the head block,** 23 rounds, with a widened pass for every row that changes. It would suit a very large catalog whose phones send a few rows each, but moves work behind the seal.
