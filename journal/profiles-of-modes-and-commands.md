# Profiles of the slow modes and of the commands

## The problem

Against 0.4.0, the differential-privacy mode had lost half of its rate, [deltas](delta-storage.md) cost 12% in small rounds, and the ranking rule missed its target. None of them had a profile of a whole cluster,
and the commands had not been timed together at large sizes. The formats of keys were final, so only local changes were open.

## Method

`perf record -e cpu-clock` on six hyperthreads of a Zen 5 with AVX-512, without link-time optimization. The machine's load average was 100 to 500, and it has no cycle or instruction counters.
So these are CPU times, each from one run, and the variants of a comparison ran at the same time on the same CPUs. An idle machine needs less.

## The servers

Shares of the servers' CPU time over a whole run with 3 workers for each operator. Every check passed.

| Threads | Privacy, 200,000 rows, rounds of 1,000 | Ranking, 2,000,000 rows, rounds of 1,000 | Gaussian, 200,000 rows, rounds of 2,000 |
|---|---|---|---|
| Evaluation | 51% | 35% | 24% |
| Network and files | 28% | 26% | 51% |
| Publication | 9% | 20% | 4% |
| Scans | 3% | 10% | 5% |
| Opening and checking uploads | 5% | 2% | 10% |
| Main threads, mostly the coordinators' | 2% | 4% | 4% |
| All, in seconds | 107; 0.4.0 takes 65 | 497 | 122; 0.4.0 takes 126 |

**The differential-privacy mode loses its time in one kernel.** Evaluation takes 55 s against 15 s in 0.4.0, which is 40 of the 42 s between the versions. The noise is under 4%.
The pass expands 18 blocks of every row, and adds 48 vectors to buckets. On Zen 3 it takes 40 ns a row, where 0.4.0's takes 12.5, and its AES blocks alone take 15.
No local change can therefore reach 0.95 of 0.4.0. The [designs that could](kernel-roofline.md#the-differential-privacy-mode) all weaken the check.

**Deltas cost reads, not compression.** With rounds of 700, reading files and the delta code together take 7.9%. Of that, 2.5 points are the reads, 1.8 applying deltas, 1.0 gathering a base from the serving table, and 0.5 encoding.
A shard's chain is read three times in a round and a serving shard's four times, where whole files were read once each. That cost does not depend on the phones, so it is 70 times less in a round of 50,000.

**A small ranking round has no hot spot outside the kernels.** The largest functions of a publication are the shard's update with 3.5%, the Gram matrix with 1.7%, reading totals with 1.4% and planning the layout with 1.2%.
Page faults take 5%.

| Change | Gain |
|---|---|
| One Zstandard decompressor for each thread, because creating one executes `cpuid`, which traps in a virtual machine | Creating them for the rows took 0.2%. |
| Apply a chain in the buffer of its whole file | An estimated 0.3%. Neither gain can be seen in a run's total. |

| Not built | Estimate | Why not |
|---|---|---|
| Verify the builder's own copy against the base in its memory | 1.5% in rounds of 700 | It would no longer show that the copy can be read from this disk. |
| Keep the serving base from the history's read until the build | 0.5% there | A worker would hold all of its serving shards while it waits for the totals. |
| Derive the signs of checked rows by comparisons or `vpsignd` | 3% of a pass with every row checked | It needs a correction for the complement, or a second path for AVX2. |
| Decode coded words with tables of six inputs and Horner's rule, without GFNI | 2% at 200,000 rows | That size is no slower than in 0.4.0. |

## The commands

| Command | Size | CPU seconds | Peak memory, MiB |
|---|---|---|---|
| `duet recommend` | 5,320 listeners, 200,000 tracks | 92, now 53 | 296 |
| `duet train --plaintext` | 9.4 million ratings, 100,000 listeners, 200,000 tracks, 400 rounds | 185, now 123 | 1,081, now 1,135 |
| Reading those ratings: CSV, gzip, Parquet | | 9.0, 11.6, 13.2 | 509, 525, 743 |
| `duet check` | 2,000,000 rows, 4 rounds of 200 | 10.9 | 70 |
| `duet model export` to safetensors | 2,000,000 rows | 2.0 | 51 |
| `duet audit` | 5 versions, 800 uploads | 0.03 | 22 |

The audit reads no model, and was not timed with large lists. A third of reading is the lookup of IDs. The two slow commands write the same bytes as before.

**`duet recommend`** spent half of its time in choosing pages, at 13 ns for an inner product of 64 values. The disassembly showed why: with the sum of the eight partial sums inlined, the compiler used two lanes of each register.
A phone's refresh and the build of an index run the same code.

| One similarity, ns | |
|---|---|
| Inlined, as before | 14 to 20 |
| With `black_box` around the partial sums | 8 to 12 |
| **Chosen for single products:** the partial sums in a function of their own | 10 |
| **Chosen for similarities:** eight directions transposed, with the same order of additions | 6.4 |

Together they took the command from 78 to 50 s, or 0.64. Decoding the centroids once, and not for each listener, brought that ratio to 0.58.
Products of the 4-bit directions as integers would be faster still, but would change the rounding of every list.

**`duet train --plaintext`** cloned the model in each round, zeroed new sums, and summed the Gram matrix over all rows. The first two ran on one thread, and their page faults took 39 s.
The sums now become the next version, in the memory of the dropped one, and the Gram matrix exchanges the terms of the changed rows. The system time fell to 6.5 s, and the user time from 144 to 117 s.
We expected the faster inner product to help training too, but it gained 1%: the signal's time is in its two scaled additions for each pair of tracks.
