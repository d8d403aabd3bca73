# The kernel of the check of every row

## The problem

With every row checked, the first pass took 35 ns for each phone and row, against 6 with the sample. [On the fleet](every-row-on-separate-machines.md) the evaluating workers spent four fifths of their time in it.
The target was a round of at most 1.25 times that of 0.5.0's default, which allows a pass of about 9 ns. **That is missed.** The pass now takes 23 to 24 ns.

Times are of one thread of a Zen 4 at 3.5 GHz with AVX-512, in passes of 16 keys over 2,000,000 rows, of which 80% have 4 bits, 17% have 8 and 3% have 16. Other jobs kept the machine busy, so compare only figures of one table.

## The roofline

| Measured with loops of single instructions, for 512 bits | Cycles |
|---|---|
| An AES round | 1.0 |
| The same with a logic operation, an addition or a load | 1.15 |
| The same with a multiplication, a test into a mask, or a load of a mask | 1.9, 2.0 and 1.55. They use the AES units. |
| A store | 2.2 |
| Three AES rounds, an addition to memory and two logic operations | 3.8 |

A leaf at 32 bits has 18 blocks and its share of the tree 1.4. That is 178 rounds for 4 keys, or **12.5 ns before any other work**, which already exceeds the target. At 16 bits it is 7.4 ns, and at 8 bits 4.9.

## Prototypes

A C program expanded only lanes 0 to 63, for one key in a vector, with the kernel's pattern of addresses. The tree and the other lanes add about 6 ns. Cells are the medians of 41 runs, in nanoseconds.

| Tables that are updated in memory | 32 bits, with a row's signs and residual | 32 bits, without them | 24 bits, without them | 16 bits, with them | 16 bits, without them |
|---|---|---|---|---|---|
| 3 | 26.5 | 21.5 | 19.1 | 14.7 | 11.7 |
| 2, and one in registers | 23.7 | 18.1 | 15.8 | | |
| 1, and one in registers | 20.4 | **15.6** | 13.2 | | |
| Only one in registers | | 13.2 | 10.9 | | |

Each table in memory costs 3 ns, although the AES units have slack for its stores. The signs, the residual and the unpairing cost 5 ns, because they use those units.

## What was built

| Step | AVX-512 | AVX2 |
|---|---|---|
| Before: 4 keys in a vector, 3 tables of 16 buckets | 35 to 36 | 45 to 46 |
| The same check with one key in a vector, so that its buckets and payloads fit the L1 cache | 34 to 36 | 43 to 46 |
| With the buckets updated between the AES rounds of the next leaves | 37 | 56 |
| Cells, with half a leaf in a step for AVX2 | 24.1 | 45 to 50 |
| A whole leaf in a step | 23.9 to 25.2 | **37 to 39** |
| With the update between the next leaf's rounds, which only AVX-512 keeps | **22.4 to 23.4** | 38 |

**We guessed that cache misses were the cause, and that was wrong.** The second and third rows gained nothing. In the prototype, one payload and two buckets for all leaves gained only 8%.

**Cells** change the check instead ([specification](../docs/reference/range-check.md#cells)). Rows are summed as they are, and the signs, the unpairing and the residual are applied once to each of the 128 cells of 2,048 rows.
Two tables of 64 buckets cancel two rows as rarely as three of 16. The leaves are sorted by their first bucket, so that table is summed in registers. Only 432 projections exist, so each groups the 64 buckets in fours, in a secret way.

Of the 23 ns, the embeddings take about 16, the head and tail blocks 4, the cells' signs 1, and the tree, the sparsity check and the sorting the rest. That is 1.9 times the roofline.

## On a quiet machine

These are three alternating runs of `duet bench` in release builds, on a Zen 3 with AVX2. There the gain is only 15%.

| Rows | 0.5.0, sampled | 0.5.0, every row | With cells |
|---|---|---|---|
| 200,000 | 13.5, 11.4, 11.8 | 40.3, 39.1, 40.2 | 34.0, 34.4, 33.4 |
| 2,000,000 | 10.0, 9.7, 9.8 | 41.4, 37.5, 37.9 | 33.3, 31.4, 32.2 |

[Whole clusters](../docs/reference/performance.md#with-every-row-checked) on that machine publish 0.48 and 0.61 of 0.5.0's updates a CPU-second, against a target of 0.8. In the two steady rounds of each run the ratios were 0.43 and 0.69.
No quiet machine with AVX-512 ran that comparison. [The fleet](every-row-on-separate-machines.md#the-table-after-the-change), on Zen 5, had 0.44.

`duet plan` counts 24 ns for each row. With its other terms that is about 60 ms of a core for an update at 2,000,000 rows and 0.75 s at 30,000,000. The fleet's workers, busy or idle, spent 57 ms and 0.78 s.

## What it costs

- Rows of one cell share their signs, so the bound on an honest projection rests on the catalog's permutation. With 128 runs in a section, the old interval would reject an upload with probability 2^-57, so sections below 2^20 rows get 62 norms in place of 56.
  A lone forged row of 50 norms then passes in 51% of the attempts in place of 36%. A sign for each whole row would have kept 56, for an estimated 4% of the pass.
- Catalogs below 65,536 rows have no permutation and keep the old check. Its totals no longer reuse its expansion, because that second kernel was deleted: 39 ns in place of 35, or at most 0.3 ms an upload.
- It is another challenge, so it starts at the version from which [every row is checked by default](checking-every-row.md). No stored format changes.
- Each key of a pass has 41 KB more of buckets on each thread.

## The review

A language model that had not written the check tried to break it before it became the default, with real keys and through `duet-dpf` only. It found no reversal, no wrong total and no message that depends on the layout:
209 random cases covered four back ends, widths, ranges, 1 to 5 threads and mixed challenges. The two earlier checks sent the messages of 0.5.0 in 10 of 10 cases. Multiples of 2^30 and cancelling pairs of lanes passed in 0 of 9,000 attempts.

| It found | Then |
|---|---|
| Two rows of one run with any values `v` and `-v` passed in 33 of 150,000 attempts. Before, only values of 2^31 or in a single lane came near that 2^-12. | The best attack is as likely as before. The threat model says so. |
| With 62 norms, 300 rows at 8 times the limit pass in 14% of the attempts in place of 4%, and one lane at 70 times in 29% in place of 8%. | Kept. The default sections of a catalog of 1,048,576 rows or more have 56. |
| Whoever assigns the rows can crowd one listener's tracks into a run. | It is in the threat model. |
| The key of the cached challenges did not say whether they have cells. | It does now. |

It did not reach upgrades on real servers, compact keys, injected memory errors or Arm.

## Not built

| Design | Expected pass | Why not |
|---|---|---|
| Lanes of 24 bits under the ranking rule | 21 | The owner of a shard must reduce every sum, and the residual has only 24 bits, so a forger can hide one pattern of wraps in 256. That is a change of the ledger's arithmetic for 11%. |
| 24 bits for lanes 0 to 31 of a key and 16 for the others. The pairing makes that exact up to 393,215 uploads. | 19 to 20 | Needs projections of its own, and has the next row's problem with the residual. |
| Lanes of 16 bits | 14 to 17 | A row that 32,768 phones suddenly send needs high bits, which one device then controls. Checking the popular and the new rows in full leaves every other row open. A residual of 16 bits also lets a forger hide a wrap of the bias, which 1,058 honest contributions can cause. |
| Lanes of 8 bits | 8 to 9 | The same from 128 contributions, and for a full key the intervals do not fit. |
| One table, summed in registers in a secret order | 19 | Two rows must meet with probability 2^-12, so the order must span 32,768 leaves, whose payloads are then in the L2 cache. |
| Phones that avoid carries, so that the high bits are unnecessary | 14 | An operator's share would then rule out some rows. |

## What stands in the way

Only 8 bits reach the target, and every narrow width needs the true sum of a sudden hit from low bits alone. That is a conversion of shares between the operators: one oblivious transfer for each lane and each part of the
round that cannot wrap, so 832 for a row at 16 bits and 200,000 at 8, in a new pass of the publication. For compact keys, a phone could instead prove that the high blocks of its 4 leaves are right. Both are new protocols.
