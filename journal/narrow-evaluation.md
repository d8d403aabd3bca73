# Narrow evaluation

Version 0.2.2 expanded 17 AES blocks for each (key, row), and then expanded the tree a second time for the sparsity check.
That was within 1.7 times of its floor, so tuning could not triple it. Most of those blocks computed the high bytes of
totals that have none. `docs/reference/keys.md` specifies the key that replaced it, and `update-kernel.md` describes the old kernel.
`zen3-kernels.md` has the later changes to the payloads, the check and this kernel.

## Method

Both machines were virtual, with 32 Zen 5 CPUs that are hyperthreads on a shared host. AVX2 figures come from the same
machines, where a 256-bit instruction costs as much as a 512-bit one. Nothing here was measured on a Zen 3.

The first machine also ran builds, at load averages of 50 to 400, and consecutive runs of one binary differed by 30%. So
the variants of an experiment ran **at the same time on the same 4 cores**, and each measured its own CPU time. Their
ratios then repeated within about 3%. Compare figures only within a row. The second machine ran nothing else, and was
used in the same way with all 32 cores.

Unless stated, figures are mean ns per (key, row) for the update and the check together, with decoding, at 2,000,000 rows
in batches of 16. The widths are the **mix**: 85% of the rows at 8 bits, 0.1% at 32 and the others at 16, scattered.

## Result

Version 0.2.2 ran in batches of 64, its best size. The mix was measured three times. These runs preceded the last change of
the totals' prefetch, whose effect of up to 3% either way is listed below.

| Layout | AVX-512, 0.2.2 | AVX-512, now | Ratio | AVX2, 0.2.2 | AVX2, now | Ratio |
|---|---|---|---|---|---|---|
| Mix | 14.7 | 4.98 | 2.9 | 28.1 | 9.12 | 3.1 |
| Mix | 15.2 | 4.79 | 3.2 | 27.2 | 9.32 | 2.9 |
| Mix | 14.3 | 4.70 | 3.0 | 26.8 | 9.01 | 3.0 |
| All 8 bits | 13.8 | 3.92 | 3.5 | 27.5 | 7.85 | 3.5 |
| All 16 bits | 18.1 | 8.26 | 2.2 | 28.1 | 13.0 | 2.2 |
| All 32 bits | 15.1 | 12.8 | 1.2 | 26.3 | 21.7 | 1.2 |
| 200,000 rows, half at 16 bits | 16.2 | 6.76 | 2.4 | 28.9 | 10.9 | 2.7 |

With AVX-512, batches of 1, 4, 8, 16, 32 and 64 keys took 20.3, 4.97, 4.66, 4.35, 4.58 and 4.64 ns, in separate runs. A
single key pays for a whole vector of 4.

A further pass at 32 bits, in microseconds for each key:

| Selected rows | AVX-512, mean | AVX-512, best | AVX2, mean | AVX2, best |
|---|---|---|---|---|
| 300 | 63 | 24 | 57 | 25 |
| 2,000 | 124 | 51 | 173 | 74 |
| 20,000 | 403 | 304 | 911 | 544 |
| 200,000 | 3,048 | 2,478 | 5,573 | 4,435 |

At 300 rows, half of that is copying and interleaving the key's 189 KB. Outside the passes, a layout takes 60 ms, reading
all totals 40 ms, and the evaluator's index of the tree 100 to 140 ms once.

## Roofline

Zen 5 issues 4 vector operations a cycle, of which 2 may be AES rounds. A carry-less multiplication takes 2 cycles but runs
beside AES. A shuffle across blocks competes with AES: 8 of each took 1.8 ns, where 8 rounds alone took 1.2.

| For one vector of keys and one row | AES rounds | Other operations, AVX-512 | Other operations, AVX2 |
|---|---|---|---|
| The tree and the check | 13.1 | 17 | 22 |
| A leaf at 8 bits | 48 | 44 | 62 |
| A leaf at 16 bits | 82 | 79 | 108 |
| A leaf at 32 bits | 164 | 172 | 233 |
| **The mix, with its tree** | 66 | 66 | 91 |

The rounds are counted in the assembly, and the other operations are estimated from the source. At 3.45 GHz the mix has a floor
of 2.4 ns with AVX-512, where both limits coincide, and of 5.7 ns with AVX2, where the 4 pipes are the limit. Version 0.2.2
had 175 rounds, so the floor fell 2.65 times. The rest of the gain is efficiency.

Timing each chunk at 8 bits showed what the kernel does while its core is undisturbed (the fastest 0.5% of the chunks):

| ns per (key, row) | Tree and check | Its floor | Leaves | Their floor |
|---|---|---|---|---|
| AVX-512 | 0.71 | 0.55 | 2.16 | 1.74 |
| AVX2 | 1.48 | 1.27 | 4.64 | 3.99 |

That is 80% and 86% of the roofline.

### With all cores busy

On the second machine the mix took 3.3 to 5.3 ns on one thread, and 5.3 to 5.6 on 32, in batches of 32. Beside each other on all
32 cores, 0.2.2 took 17.4 ns and this kernel 5.84, which is again 3.0 times. We suspected main memory, and most of it is not:

- A chain of multiplications inside the kernel showed a clock of 3.5 GHz on one thread and 3.05 GHz on 32. That raises the AES
  floor to 2.7 ns, and to 5.4 ns while the sibling hyperthread runs the same kernel.
- A loop of no-ops showed a busy sibling in about half of the samples. The threads' means ranged from 3.9 to 6.9 ns.
- Forcing every word, state and total into the L1 cache took AVX-512 from 5.53 to 4.82, and AVX2 from 11.1 to 10.3. That bounds
  what any change of the memory layout can gain at 13% and 7%. The totals alone account for 5%.
- Batches of 8, 16, 32 and 64 keys took 5.6, 5.5, 5.3 and 5.5 ns, so larger ones would gain nothing.

What is left is the number of AES rounds. Leaving out the shuffles of the sum across a vector, for timing only, gained 4%.

## The design

**A vector holds one node of several keys.** The slots are public and equal for all keys, so the interleaved words of 4 keys
are one load, and the masks of a node serve all of its blocks. Nothing then depends on which nodes are neighbors. One
function expands every tree level and every width from a list of entries, so scattered widths and sparse passes need no
code of their own, and a batch of 8 is as efficient as one of 64. The price is the sum across the vector, 13 operations a
row, and a working set that is 4 times as large.

The alternative keeps one key in a vector, and adds the payloads from lookup tables of 4 keys' subset sums, as 0.2.2 did. It
saves about a fifth of the AVX2 operations in a batch of 64. But its tables are built for each slot and width, so it needs
large batches and many rows of one width in each slot, and its lookups do not overlap AES. We did not build it.

**Payloads are applied by XOR.** An additive payload needs one layout for each width, because carries cross the byte planes,
and on AVX-512 its masked addition would mask a load with a secret. An XOR goes into the last round key as one ternary
operation, and serves every width. We first thought it impossible, since the payloads that both parties apply no longer
cancel. The system is triangular in the bit position, so the phone solves it in 32 passes. With the new fetch key, generating a
session's keys took 2.4 to 3.2 ms in five runs and 6.7 in a disturbed one, where 0.2.2 took 1.5 to 1.8.

**Slots follow a Z-order curve.** The payloads of 4 keys take 113 KB at 8 bits, so with independent slots nearly every word
comes from L2. A fixed grid of slots has locality but needs a new union bound, and fails at small levels. Instead, a node's
slots are a uniform point that is *stratified* by its position. Under a random permutation of the rows, the slots of 300
rows are then distributed exactly as before, up to one conditioning, so the old bound carries over at every level with a
factor below 2. As a test, runs of 342 adjacent rows, which overload the tables, failed this often in 20,000 catalogs:

| Rows | Level | Stratified | Independent |
|---|---|---|---|
| 65,536 | Leaves | 3,756 | 3,683 |
| 65,536, every 128th row | Leaves | 3,683 | 3,715 |
| 200,000 | Their parents | 2,694 | 3,683 |
| 67,108,864 | Leaves | 3,799 | 3,683 |

**Absent keys cost no instruction.** Round keys of 0x63 make zero a fixed point of AES, so the unused blocks of a vector stay
zero through the tree and the leaves. **Subtraction** complements a chunk's totals before and after, which works at every width.

## What each part gains by itself

Each row removes one part from the finished kernel.

| Without | AVX-512 | With it | AVX2 | With it |
|---|---|---|---|---|
| The permutation and the stratified slots | 7.26 | 5.04 | 12.06 | 9.00 |
| Prefetching the next group's words and the totals | 5.93 | 5.04 | 10.28 | 9.00 |
| The second level of arity 4 | 5.18 | 5.04 | 9.16 | 9.00 |
| Sharing the first two AES rounds | 4.46 | 4.39 | 11.49 | 11.60 |

These were measured as they were added, with AVX-512:

| Change | Before | After |
|---|---|---|
| Expand the checksum's block with the planes, instead of in a pass over 8 rows | 4.85 | 4.73 |
| The same with AVX2, where 10 chains spill registers | 9.97 | 10.27 |
| A full Z-order curve instead of cells of 11 slots, all 32 bits | 15.75 | 14.99 |
| Chunks of 1,024 leaves instead of 2,048, all 32 bits | 15.16 | 14.10 |
| Prefetch totals 4 tiles ahead, instead of spreading the next chunk over the passes, batches of 32 | 6.21 | 6.01 |
| The same, all 32 bits | 14.21 | 14.71 |
| Expand only the selected child, 1% of the rows, in microseconds a key | 625 | 536 |
| Prefetch while reading the totals, in ms | 144 | 40 |

The first version, commit 40df305, had no prefetch and was only 2.4 times as fast as 0.2.2. We blamed the sibling hyperthread,
because the profile was flat. Forcing all words into 4 slots took it from 7.12 to 5.50, and forcing the totals into one tile to
4.36, so it was cache misses after all.

## What failed

| Change | AVX-512 | Plain | AVX2 | Plain |
|---|---|---|---|---|
| Prefetch into L2 instead of L1 | 5.36 | 5.12 | 9.64 | 9.04 |
| 1 row in each step, which is 5 AES chains instead of 10 | 5.15 | 4.79 | 8.96 | 8.71 |
| 4 rows in each step, which spills | 4.94 | 4.39 | 16.47 | 11.60 |
| 16 chains in the last tree level | 4.45 | 4.39 | 12.55 | 11.60 |
| Round 1 in 2 instructions for 5 blocks, by blending columns | 4.42 | 4.18 | 9.60 | 9.14 |
| Chunks of 1,024 leaves, on 32 cores | 6.33 | 6.02 | | |
| Chunks of 4,096 leaves | 4.29 | 4.13 | | |
| Prefetch the leaves' states | 4.19 | 4.13 | | |
| The states on a huge page | 4.76 | 4.79 | 8.72 | 8.71 |
| Prefetch the entries | 4.75 | 4.79 | 8.74 | 8.71 |
| Keep the compiler from turning a blend into a shuffle | 4.75 | 4.73 | | |

**One multiplication for each leaf in the check** works. The product `(lo + g w)(hi + w)` has both required terms, `g w^2` cancels between
the parties, and the phone can supply a share of the sum of `lo hi`. A timing-only version gained 2% on both back ends (4.54 to
4.46, and 8.40 to 8.19). It doubles the table of weights and changes the proof, so it was left. It may be worth more on Zen 3.

**Choosing between two words** by a blend, instead of masking each, would halve AVX2's 8 operations for each block. A node then has 2
control bits, and its two edges must extend one of two forests. Three rows with equal slots already fail, with probability 2^-29.6.
Choosing one word of 4 has a good bound, but a node's choice then depends on the words that are being solved for.

## Tests

Every back end is compared with an independent evaluator, the Arm one under emulation. Valgrind's memcheck, run with uninitialized
secret shares, reported no branch or address that depends on them in a first pass, a sparse subtraction or a version 1 key, on the
AES-NI and portable back ends. It did report a deliberate branch on a total. Valgrind cannot run the wider back ends.
