# The kernels on Zen 3

The kernels of `narrow-evaluation.md` and `authenticated-fetch.md` were tuned on Zen 5, but most workers of the large runs were Zen 3.
There, with 32 threads, they were 1.9 times as fast as those of 0.2.2, and took 70 to 90% of a cluster's CPU time. The target was 3 times.

## Method

The Zen 3 machines were virtual, with 32 hyperthreads at 3.2 GHz. A thread runs half as fast while its sibling is busy, and the share
of busy siblings changed from minute to minute. Three methods gave usable comparisons:

| Method | Precision |
|---|---|
| **Paired:** all variants run at once, each on 32 threads, and measure their own CPU time | About 3%, with outliers of 8% |
| **By phase:** the time stamp counter around each phase of each chunk. Low percentiles show an idle sibling, and the 90th a busy one. | About 2% |
| **Loops:** generated or extracted assembly, on data in the L1 cache | 1% |

Unless stated, figures are paired ns per (key, row) at 2,000,000 rows, without decoding. Updates include the check and have batches of
16, with 6.5% of the rows at 16 bits and the others at 8. Compare figures only within a row.

## Result

"Before" is commit 882b4a1. The Zen 5 pairs ran on one thread of a busy machine, and show the median of three.

| | Zen 3, before | Zen 3, now | Zen 5 with AVX-512, before | Zen 5, now |
|---|---|---|---|---|
| Update | 15.96 | 14.20 | 4.13 | 3.91 |
| Update, every row at 32 bits | 42.2 | 34.6 | 12.3 | 11.3 |
| Update, 200,000 rows, half at 16 bits (one run) | 20.8 | 17.7 | 6.82 | 6.41 |
| Fetch, 16 keys | 9.16 | 6.12 | 2.75 | 1.89 |
| Fetch, 32 keys | 6.51 | 4.10 | 1.53 | 1.02 |
| Fetch, 64 keys | 4.95 | 3.10 | 1.02 | 0.69 |
| Fetch, 200,000 rows, 32 keys (one run) | 6.99 | 4.31 | 2.27 | 1.95 |

The kernel benchmark ran alternately with that of 0.2.2 on 32 threads of the Zen 3. Version 0.2.2 had its best batches, of 64 keys, and
today's had 16 updates and 32 fetches. The host's load fell during the last pair, which flatters it.

| Run | 0.2.2: update, check and fetch | Now | Ratio |
|---|---|---|---|
| 1 | 48.9 | 17.3 | 2.8 |
| 2 | 50.6 | 16.1 | 3.1 |
| 3 | 38.9 | 11.5 | 3.4 |

## The roofline of Zen 3

Loops gave these cycles for 256-bit instructions on one core:

| Instruction | Alone | Added to AES rounds that fill their units |
|---|---|---|
| AES round | 0.5 | |
| XOR or addition | 0.25 | 0 |
| Load | 0.5 | 0 |
| Store | 1 | 0 |
| Byte shuffle | 0.5 | 0.2 |
| Variable blend | 0.5 | 0.5 |
| Exchange of the two blocks | 1 | 0.5 |
| Carry-less multiplication | 2 | 0.7 |

So blends and exchanges use the two AES pipes. A carry-less multiplication takes about 4 of the slots of the 4 vector pipes. In the real
loops, stores and loads were not free: removing a store saved up to half a cycle. For two keys and one row at 8 bits, with its tree:

| | Before | Now |
|---|---|---|
| AES rounds | 61 | 61 |
| Other slots of the AES pipes | 6 | 9 |
| Slots of all vector pipes | 149 | 125 |
| The floor of the AES rounds alone, in ns per (key, row) | 4.8 | 4.8 |
| The floor of the busiest pipes | 5.8 | 5.5 |
| Measured on one thread | 8.9 | 7.6 |

A busy sibling doubles all three times. Forcing all words, states and totals into the L1 cache gains 10 to 12%. With a busy sibling the
leaves take 11.1 ns, of which misses of the words cost 1.1, of the totals 0.8 and of the states 0.35. A loop of leaves that applies no
payloads at all is only 17% faster than the real one. What is left is AES, on Zen 5 even more than here.

A scan multiplies with 3.5 pairs of a byte shuffle and an XOR for each (key, row), at 0.67 cycles a pair, which is 0.73 ns. Slicing adds
126 operations a row, or 0.31 ns at 32 keys, and the trees 0.15. That floor of 1.2 ns compares with a measured 2.1. By phase, before
the last two changes below and with 3.5 ns of timers, a row of 32 keys took:

| ns a row | Trees | Checksums | Transposition | Lookups and matrices | Slicing | Multiplication |
|---|---|---|---|---|---|---|
| Zen 3, idle sibling | 8 | 2 | 3 | 12 | 20 | 29 |

## The update kernel

**Two control bits for the payloads.** Masking four payloads took 8 instructions a block. Now one bit blends two payloads, and another
masks the XOR of the other two, in 5. `narrow-evaluation.md` had rejected this, because three rows with equal slots fail. A hash that
never repeats a combination of slots removes that case, and `docs/reference/keys.md` has the bound. Each graph loses one rank, which we guessed
would cost 2 bits of the bound. It costs 3.7:

| Tables | Payloads sent | Bound for large sets |
|---|---|---|
| 88, 88, 88 and 88, with four control bits | 352 | 2^-42.8 |
| 88, 88, 88 and 88 | 350 | 2^-35.4 |
| 88, 88, 88 and 90 | 352 | 2^-40.0 |
| **88, 88, 88 and 91** | 353 | 2^-42.2 |

**One multiplication a leaf.** Winograd's inner product over sibling leaves needs no second table of weights, unlike the form that was
tried earlier. The proof grows by 16 bytes.

**Skewed planes.** The keys in one vector now compute different blocks of a leaf. Summing a step's planes over the keys then takes 4
exchanges and no blend on AVX2, and 6 shuffles instead of 12 on AVX-512.

Each change by itself, on Zen 3. The third to sixth rows were timing-only versions.

| Change | Without | With |
|---|---|---|
| Skewed planes, 8 AES chains with the head blocks in a step of their own, and a term after every second AES instruction (da10b26) | 15.71 | 15.67 |
| Keep the last round keys in memory, so that the compiler spills nothing else | 15.67 | 15.04 |
| One multiplication a leaf | 15.32 | 14.66 |
| Two control bits, with two masks | 15.32 | 14.18 |
| Two control bits, with two blends | 15.32 | 13.69 |
| **Two control bits, with one blend and one mask** | 15.32 | 13.59 |
| The finished kernel, in four comparisons: the least gain | 16.53 | 15.45 |
| The greatest gain | 16.58 | 14.69 |

The parts promised 17%, and the whole gained 7 to 11%. In the run of the timing-only versions the old kernel took 14.93, so the first two
rows together gained between -3% and 4%.

### Wrong guesses

- **Spills.** The old loop spilled, and we expected a fifth from a loop that does not. Extracted, the old one took 70 cycles for two leaves and
  the new one 62, plus 10 for its head blocks. With two masks, 10 chains nearly fit again, so the finished kernel went back to them. On Zen 3 that
  is as fast as 8 (14.22 against 14.14), and on AVX-512 only that version was faster than the old kernel.
- **The order of instructions.** One term after each AES instruction, after every second one or after each round made no difference (269 cycles for 8
  leaves, against 266 and 269). Only runs of 80 rounds lost, by 18%.
- **The kernel was at 60% of its floor.** A loop of XORs slowed by 1.4 times on 32 threads, and we scaled the floor by that. Timing by phase
  showed the kernel at half speed whenever its sibling is busy, so that loop was no measure of the contention.
- **The first real version with two control bits** gained 1% on an idle core. Among other things, the compiler had loaded a leaf's four offsets as a vector, and
  extracted them one by one. They are now volatile reads.

### What failed

| Change | Plain | Changed |
|---|---|---|
| Chunks of 1,024 leaves | 15.45 | 15.83 |
| Chunks of 4,096 leaves | 15.67 | 15.59 |
| No prefetch of the words | 15.45 | 16.18 |
| No prefetch of the totals | 15.32 | 15.30 |
| Prefetch the words into L2 | 14.69 | 14.46 |
| Prefetch the payloads during the last level, and the tree's words as late as possible | 14.69 | 14.70 |
| Prefetch the leaves' states | 14.46 | 14.99 |
| Prefetch the entries | 14.46 | 14.75 |
| Read a leaf's state from memory for each block, to free a register | 14.22 | 14.46 |
| Round 1 in 2 instructions by blending columns (consecutive runs) | 11.49 | 12.35 |

These were counted and not built:

| Design | Estimated gain | Why not |
|---|---|---|
| Additive payloads from subset-sum tables of 4 keys | About 26 operations for two keys in a batch of 24, against 28 now | It needs large batches, four more passes over the totals, and other code for each width. |
| A table of the XOR of each pair of payloads | 10% of the leaves in a loop, before building the table | At 200,000 rows a pair occurs only 1.3 times in a chunk. |
| Two control bits in the tree too | 3% | The fetch's answer shares those slots. |
| A half tree, whose last child is the XOR of its parent and its siblings | 2% | It needs a stronger assumption, and the last child still needs its control bits corrected. |
| A width of 12 bits | 1.6% at 2,000,000 rows | Only 6.5% of the rows could use it. |
| A bottom arity of 8 | 4% of the AES rounds | 16 KB more in each upload |

## The scan

Once a fetch key became the top of the update key, its slots were stratified too. A chunk of 2,048 records then has about 110 in each of
its slots, where 8,192 had 93, and it fits a 512 KB L2 cache. The fetch trees now use the update kernel's expansion, with exact lists of
the words to prefetch, which deleted the second tree kernel. Slicing one 32-byte column at a time triples the length of the inner loop
for the same 12 KB of slices.

| Change | Keys | Without | With |
|---|---|---|---|
| Stratified slots, with the old kernel (a1d9e8e) | 32 | 6.51 | 5.51 |
| Chunks of 2,048 records, with the old kernel | 16 | 7.95 | 6.73 |
| The same | 64 | 4.17 | 3.99 |
| Those chunks, the shared expansion and the columns together | 16 | 8.67 | 7.31 |
| The same | 64 | 4.83 | 3.95 |
| Read the next chunk from memory during the slicing | 16 | 7.43 | 7.31 |
| Windows of 65,536 rows instead of 32,768 | 16 | 7.31 | 6.90 |
| Prefetch the order of the records, in the worse of two runs | 32 | 4.80 | 4.68 |
| All changes of the kernel, with lookups in three loops that vectorize | 32 | 5.51 | 4.10 |

| Not kept | Keys | Plain | Changed |
|---|---|---|---|
| Chunks of 1,024 records | 32 | 4.37 | 4.40 |
| Chunks of 4,096 records | 32 | 4.68 | 4.95 |
| Parts of 96 records instead of 192 | 64 | 3.95 | 4.02 |
| No prefetch of the sums | 32 | 4.68 | 4.87 |
| Prefetch each record, which cost 3 to 10% with AVX-512 | 32 | 4.78 | 4.68 |

Lookups and slicing are still 40% of a scan of 32 keys on Zen 3, and over half with AVX-512, because every record is sliced once for each
table. If the 4 rows of a quad shared their slots, one slicing would serve all tables, and we estimate a gain of a quarter to a third. A sketch
of its failure bound holds only from about 200,000 rows, so smaller catalogs would need a second kernel. It was not built.

## Tests

Every back end is compared with the independent evaluator, the Arm one under emulation. The search for a forest is compared with trying every
choice. A key for the largest catalog, which has the largest payload table, was evaluated once. Valgrind's memcheck, run with uninitialized
secret shares, reported no branch or address that depends on them in a first pass, a sparse subtraction or a fetch, on the AES-NI and portable
back ends. It did report a deliberate branch on a total. The disassembly of the wider back ends has no masked load and no gather.
