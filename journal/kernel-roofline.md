# How near the kernels are to their roofline

On separate machines the first pass is half of the servers' CPU time, and the ranking rule was slower than Gaussian values although it has rows of 4 bits. This entry looks for the remaining time on Zen 5.

## Method

Times are milliseconds of CPU for one key at 2,000,000 rows with AVX-512, in passes of 20 or 28 keys, with link-time optimization. The machine was busy and has no cycle counters, and the time of one variant varied by a factor of 2.
So all variants of a comparison ran at once on one CPU, and the comparison was repeated on two to four CPUs. Their ratios mostly repeat within 1%.
**Ranking widths** give a row 4 bits if a Poisson sample of 7 rounds averages at most 6 contributions, for 200,000 phones with 175 rows and a Zipf exponent of 0.85.

## The roofline

A core completes two AES rounds of 4 blocks in a cycle, at 3.1 GHz. Its two hyperthreads share those units.

| Every row at | AES rounds | Their time | Measured, one thread on an idle core | Other vector operations |
|---|---|---|---|---|
| 4 bits | 43 | 3.4 | 5.0 | About 36 |
| 8 bits | 61 | 4.9 | 6.6 | About 49 |
| 16 bits | 95 | 7.6 | 10.6 | About 80 |
| 16 bits, with every row checked | 177 | 14 | 37 | About 290, and 50 updates of a bucket |

Timing-only variants, which compute wrong results, bound what any change of the memory layout can gain:

| Variant | Gaussian widths | Ranking widths |
|---|---|---|
| The leaves' states stay in the L1 cache | 2% | 6%, and a loss on one CPU |
| The totals do | 2% | 1 to 5% |
| All leaves read the same payloads | 4% | 4 to 5% |
| All nodes read the same words | 3% | 4 to 7% |
| All four | 9% | 9 to 11% |

The last variant still takes 1.3 times its AES rounds. The rest fits a quarter of a cycle for each other operation, as if half of them took an AES unit.
The payloads need 3 such operations for each block and the counter one, and we found no way to remove any.

## Why the ranking rule was slower

| Cause | Size |
|---|---|
| The Gaussian source runs under an app's rule, which has no range check. | The check adds 30% to a pass with ranking widths. |
| Only 57% of the rows have 4 bits, and those cost 0.76 of a row of 8. | They save 16% against Gaussian widths. |
| That share needs 7 rounds of history, and the run had 6 rounds. | It is 25 to 49% in the third to the fifth round. |

Of the pass with the check, the checked leaves take 13%, the buckets of the activities 3%, and storing the activities about 3%.

## Each change

| Change | Gain |
|---|---|
| Collect 1,024 checked leaves over many chunks, then expand them and sum them in two separate loops. Derive the signs by shifts in place of a table. | 1 to 2% of a pass with ranking widths; 14% with every row checked |
| Put the nodes' states on a huge page | 1 to 2% with the range check, and nothing without |
| Prefetch three pairs of words at a leaf of 16 bits, and copy a step's pointers to local variables | 1 to 2%, also with AVX2. With Gaussian widths a chunk had 1,198 pairs to prefetch in 1,092 steps. |
| Keys of different base versions share a vector, which repeats only the range check | 5 to 6% for 19, 3, 3 and 3 keys of four versions; nothing for one version |
| Solve for the payloads one byte plane at a time | 15% of key generation |

## Together, on Zen 3

`duet bench --rows 2000000 --threads 32`, on an idle machine with AVX2, before (`98ca1f45`) and after these changes (`a0fd96b5`), alternately. The later commit had [sections](sections.md) of 2^19 rows, which cost a pass 4% there.
Cells are nanoseconds for each key and row, in the order of the runs. The virtual CPUs waited less for their host in each run, and only the last pair hardly waited, so **only the gains with every row checked and in key generation are clear**.

| | Before | After |
|---|---|---|
| The mix | 18.9, 18.6, 15.1 | 17.7, 16.3, 15.1 |
| The same without limits | 16.8, 14.5, 13.0 | 14.2, 13.0, 12.3 |
| The same with every row checked | 77.6, 71.1, 63.0 | 72.6, 64.7, 52.6 |
| Every row at 4 bits | 14.3, 11.9, 10.0 | 12.3, 11.2, 10.6 |
| A further pass | 0.91, 0.90, 0.76 | 1.03, 0.94, 0.97 |
| Fetch | 3.85, 3.93, 3.08 | 3.98, 3.50, 3.40 |
| Key generation, ms | 12.1, 9.6, 9.3 | 8.9, 8.8, 8.6 |

An AES block took 0.81 ns, so the mix without limits is at 2.4 times its rounds. With AVX2 and both hyperthreads busy, the other operations and the caches matter more than on Zen 5, and that was not profiled.

## What failed

| Attempt | Result |
|---|---|
| The two loops alone, without collecting leaves | No change |
| Sort the collected leaves by bucket | 10% slower, because neighbors share payloads |
| Prefetch the payloads of the next checked leaf, or of the next 8 | No change |
| Chunks of 1,024, 512 and 256 leaves | 7%, 14% and 23% slower: every chunk reloads each group's words from the L3 cache. |
| Chunks of 4,096 and 8,192 leaves | Up to 2% and 6% slower |
| Prefetch the words only into the L2 cache | 4 to 13% slower. Without any prefetch, 17 to 27%. |
| Steps of 3, 3 and 2 leaves at 4 bits | 1.5% of such a pass, which was not worth a second shape of step |
| Steps of 4 leaves and then 8 head blocks | No change |
| Unroll a tile of 8 bits | 6% slower |

We expected the buckets, which fill the L1 cache, to explain the cost of a checked row. With one bucket and one payload for all rows it fell by only 8 to 14%. A core updates a vector in memory once in 1.45 cycles, and that is the limit.
We also expected the decoding of coded words to matter. With GFNI all work that does not depend on the rows takes under 0.1 ms a key, of which the code is a quarter. Processors without GFNI were not measured again.

## The differential-privacy mode

It checks every row, so a row needs 18 blocks where its total needs 9. The AES rounds alone are 1.86 times those of 0.4.0, and no projection changes that.
One run of each version on the busy machine, with 3 rounds of 600 phones over 200,000 rows, took 83 CPU-seconds against 58 in 0.4.0. That is 0.70 of its rate, and the target is 0.95.

| Design | Why not |
|---|---|
| Check only the 16 bits that are summed | The intervals span 71,680 values. And a false checksum would force a widened pass, which reads the unchecked bits after the ack. |
| Extend the 16-bit shares with zeros, and let the phone avoid wraps | A share near the limit would show that its leaf is inactive. |
| One sign for a row, or for a pair of lanes, so that the residual and the pairs are converted once for each bucket | The honest interval grows by 1.4 times or more, and so does what a forger can send. |
| Add lanes together before the buckets | 2^31 in an even number of those lanes always passes. |
| Two tables of 64 buckets | A row is in 7 projections in place of 27. |
| Check a sample, as the default mode does | The mode has no activity lane, on which the guard's limits in other rows rest. |

## What stands in the way

Only fewer AES blocks can gain more than a tenth, and each option changes the keys. None was built, and the gains are estimates from the counts above.

| Option | Gain of a pass | Cost |
|---|---|---|
| Derive the last child of a node from its siblings, as in half-tree constructions | 4% | A new privacy argument, and a second kernel for stored keys |
| Arity 8 at the lowest level | 5% | 14 KB a key, and egress costs more than CPU |
| A width of 6 bits, from a second level of pairs | 5% under the ranking rule | A search in 4 dimensions, and a fifth code in the annotations |

A scan of 128 keys takes 1.07 ms, of which the products are 30%. Its other time is spread over five loops, none above 14%.
