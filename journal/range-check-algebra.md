# The algebra and the kernel of the range check

One faulty upload made the guard reverse a row's whole sum, with its honest contributions. The check had to reject such an upload before its ack, within 10 KB a phone and
10% of the servers' CPU at 2,000,000 rows. The first pass is about half of that CPU, so it could grow by a fifth. [docs/reference/range-check.md](../docs/reference/range-check.md) specifies the result.

## Who chooses, and among how many

| Option | Result |
|---|---|
| The leader chooses, and the helper answers | Needs a third call, because the helper speaks first and must know the verdict before it signs its receipt. |
| **The helper chooses** | Fits the two calls of the sparsity check. The leader, which can replay an upload unseen, sees only one bit. |
| Transfers of 1 out of 2, on the quotient's parity | 4.8 KB between the operators. But both messages are valid, so a helper that flips 32 choices finds 32 carries offline from one tag. |
| **1 out of 3** | 9.6 KB. The third message is random, so a run tests one guess. |
| The phone deals only the XOR of the helper's pads | 16 bytes in place of 9,600, since only that XOR is used. But the pads cannot then depend on the helper's message, and two answers to different choices show every carry. |
| Dealt keys of 32 bits, hashed with the message | Allows 2,400 projections. Two answers let the helper search for a missing key in 2^32 steps. |
| **Dealt keys of 64 bits** | 1,200 projections. |

A wrong guess was that binding the pads to the message stops a deviating operator. It only limits each run to one bit. A test of a range on additive shares always gives that bit, and only
authenticated shares or a durable count of runs at both operators would stop the repetitions. The specification says what all runs together show.

## Projections of the embedding

With 448 projections, by the Chernoff bound of `range/limits.rs` and Gaussian projections of one forged row:

| Buckets in all tables, times projections of each | Interval, in norms | Passes at 50 norms | At 100 |
|---|---|---|---|
| 4 buckets a table, 112 projections of a row | 93 | 75% | 0.05%, but 5% in one lane |
| 8, and 56 | 71 | 49% | 0.03% |
| **16, and 28** | 56 | 36% | 0.07% |
| 32, and 14 | 45 | 34% | 0.45% |

Three tables of 16 cancel two rows as rarely as two of 64, and take 48 KB for four keys in place of 128. The signs are shared by the tables, which costs one bit of that probability.

## The kernel

Ratios are of the first pass with and without limits in one process: 16 keys, 512-bit AES, one thread of an Intel Xeon with AMX that other jobs kept busy. Shares of a pass are from `perf`.

| Step | Cost |
|---|---|
| An independent bucket for each row's activity, and a sample of 1/32 beside 1/64 of public rows | 1.33 to 1.44 times. Activities were 6.5% of the pass, at 13 instructions a leaf, and checked rows 19%. |
| Runs of 32 positions go to consecutive buckets, so that the kernel adds whole vectors | Activities fell to 2.4%. A run of 256 would be unsound: alternating signs cancel at every second offset. |
| A sample of 1/64 | Checked rows fell to 14.5%, and the ratio to 1.23 to 1.29. Each 1/64 of the catalog costs about 7.5%. |
| Prefetching a checked row's 52 lines of buckets | No gain: 1.26 against 1.23. The prefetches took as long as the misses. Removed. |
| **A sample of 1/128** | 1.20 to 1.28, and 1.09 to 1.12 without public rows. That misses the budget. The public rows are the largest remaining part. |

The sample gave way, and not the public set, because it protects least. Garbage fails on its activity lane, and a forger that keeps that lane honest chooses few rows: at best it expects to damage
47 unchecked rows in an attempt, against 12 under a sample of 1/32.

Not built: reusing the 5 or 9 blocks that the totals have already expanded for a checked row. It would save about 3% of a pass, but the tiles of a layout serve a round and the checked rows only one base version.

The buckets and the sample are derived for each chunk as it is expanded. A challenge therefore has no table of the catalog, and uploads of several base versions share a pass.

## The time to compile

With the checks inlined into the one function of the update kernel, a development build of the crate took 3 minutes on 4 busy cores. LLVM spent it in the SLP vectorizer and in register allocation.
The first guess, the strided loops that extract a key's buckets, was wrong: moving them out of the kernel changed nothing. Running each loop as a function of its own (`Vector::run_step`), and not inlining the
portable back end's long operations, brought it to 31 s. The pass stayed within the noise.

## Lane 67

The head block had no room for the high half of the activity lane, without which a forger adds 65,536. Lane 67 gave up its 16 bits there. Narrow totals keep their size, with a zero in that field, so
keys of versions 2 and 3 differ only in an exchange of two fields at 32 bits, which a mask in the packed group selects. The cost falls on an app's own rule that uses lane 67: its rows need 32 bits.
