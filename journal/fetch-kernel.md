# The fetch kernel

For each table, a key XORs each row into one of 88 answer rows under a secret bit. The target was 4 AES block times per
(phone, row) in a batch. `update-kernel.md` describes the machines and the method; figures are ns per (phone, row).

## Bit matrices

Masked XOR needs 20 vector operations per (phone, row) before any load or store. For one slot the work is a matrix
product over GF(2), so we sort the rows by slot and transpose 8 of them, such that a byte holds one bit of each. One GFNI
instruction then serves 8 rows and 8 keys, which leaves about 9 instructions per (phone, row) in a batch of 64. Without
GFNI, two byte shuffles do the same. Their index is the public model and their table is the secret, so all back ends
share the kernel and stay constant time.

We expected under 1 ns. The arithmetic does take about that, but memory sets the time: the answers of 64 keys take 7 MB.
Small chunks reread the answers, and large ones reread the rows for each table, in random order.

| Rows in a chunk, 64 keys, Zen 5 | 8,192 | 16,384 | 32,768 | 57,344 |
|---|---|---|---|---|
| Best | 3.26 | 2.91 | 2.54 | 2.16 |

So version 0.1.0 had large chunks that grew with the batch. Each (phone, row) then moved about 25 bytes from memory, or 1.4 ns at the
18 GB/s that one core gets.

| Change | Zen 5, best | Zen 3, best |
|---|---|---|
| Sum one slot in L1 and add it straight to the answers, instead of allocating 7 MB for each call | 3.14 to 2.54, with twice the chunk | |
| Scatter the selection bits during the sort, instead of gathering them after it | 1.97 to 1.81 | |
| Back to one buffer of sums, now pooled, so that 64 equally aligned answers do not share cache sets | 1.86 to 1.89 | 4.30 to 4.52 |
| Prefetch in the sort | 2.38 to 2.15 | |
| Spread the rows' prefetches over the matrix loop | 2.15 to 1.93 | 4.46 to 4.61, both together |
| Prefetch 64 rows ahead instead of 32 | No change | No change |
| The model on huge pages | 1.81 to 1.61 | |

The third row is a wrong guess: the aliasing that cost the update kernel 40% did not matter here. We kept it because its
code is simpler. Rows come from different experiments, so only the pairs compare.

## Small batches

That matrix kernel cost about 45 ns a row on Zen 5 and 110 on Zen 3 before the first key. One sequential pass with masked
XOR costs 21 and 27 ns for each key, so it serves one or two keys.

| Keys, version 0.1.0 | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|
| Zen 5, best | 21.6 | 20.9 | 13.0 | 6.8 | 3.9 | 2.6 | 2.1 |

## Second pass: two tables at once

Version 0.1.0 took 5 to 7 block times, and 17 with all 32 cores of the Zen 3 fetching. It read every row 4 times at
random, once for each table. Sorting rows by their slots in two tables halves that, and halves the transpositions: a
bucket of rows shares both slots, so one transposed group serves two sets of matrices. There are 7,744 buckets, so a chunk
needs about 250,000 rows to fill its groups of 8.

Two alternatives lost on paper. Cells that restrict all 4 tables to a cache-sized set of slots move as many bytes of sums
as they save in rows. A model laid out by slot or in planes needs a second copy, and still rereads the selection bits for
each plane.

The method is that of the second pass in `update-kernel.md`. Figures are medians, for 64 keys and 200,000 to 1,000,000 rows
on huge pages.

| Change | Commit | ns per (phone, row) |
|---|---|---|
| Two tables at once, with the prefetches spread out as before | not committed | 2.9 to 3.9, so slower |
| Prefetch the first line of a bucket's rows in one burst | 8bfb450 | With the row above: 2.16 to 2.11; 4.2 to 3.3 with 32 threads |
| Cache the sort, transpose with byte interleaving and GFNI, and pack the rows' last 16 bytes into 2 vectors instead of 8 | 8bfb450 | 2.11 to 1.84, not timed separately |
| Prefetch the next column into L1 | 8573e4f | 1.66 to 1.55; 2% slower with a busy sibling |
| Build the nibble tables with vectors (AVX2) | 8573e4f | 5.38 to 5.11 |
| The sums and the selection bits on huge pages | 9f8d21c | 2.88 to 2.75 |
| One slice of rows instead of shards | 366a7f5 | 1.58 to 1.56 |
| **All of them, against version 0.1.0** | b141030 | 2.25 to 1.55; 4.8 to 2.7 with 32 threads; 7.0 to 5.8 on AVX2 |

1.55 ns is 3.7 block times, without decoding. With 32, 16 and 8 keys the gain is 37%, 37% and 24%.

**The wrong guess** was that bandwidth set the limit. The first version read half the bytes and was slower, with a third of
its time on the first prefetch of each row. A prefetch does not retire before its page walk ends, and in this virtual
machine huge pages do not extend the TLB's reach. A chain of loads, one in each of 8,192 to 32,768 small pages' worth of
memory, took 20 to 40 ns a load on huge pages and 66 to 378 ns on small ones, against 7 to 9 ns over 2,048 pages. Spread
between the arithmetic, the walks ran one at a time. In a burst they overlap.

None of these gained:

| Change | Result |
|---|---|
| The same code with one table in a pass and small chunks, for small batches | 29 to 48% slower, at 4 to 32 keys |
| Prefetch 32 or 128 rows ahead instead of 64 | No better |
| Prefetch the rows into L2 only | 2.65 to 2.72 |

## The AVX2 regression

`baseline.md` has version 0.1.0's AVX2 fetch 30% slower than def0491 on the Zen 3. On the Zen 5 the same back end orders
the other way: 8.0 ns at def0491, 7.0 at 0.1.0 and 5.8 now. Between the first two, a chunk grew from 9 to 18 MB and the
sums moved from L1 to a buffer of 7 MB, so the likely cause is a working set that outgrew the Zen 3's share of L3. That
was not confirmed. On the Zen 3 the present kernel is no slower than def0491 (`baseline.md`).

## What is left

With every row in the cache the kernel takes about 70% of its time, so it is now mostly bound by instructions. About a
third of them do not depend on the number of keys, so batches of 128 might gain 15%. They were not built, because a worker
would have to hold requests twice as long to fill them.
