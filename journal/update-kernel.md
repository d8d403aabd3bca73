# The update kernel

This is the kernel of version 1 keys, up to release 0.2.2. `narrow-evaluation.md` describes the one that replaced it.

For each (phone, row) a server expands the tree, expands the leaf to 17 AES blocks, adds up to 4 payloads of 272 bytes
under secret control bits, and adds the result to an accumulator. The target was 28.5 AES block times.

## Method

- **Zen 5:** a virtual machine with AVX-512, block time 0.36 to 0.40 ns, shared with builds at load averages of 10 to
  900. Its virtual CPUs are hyperthreads whose siblings are mostly busy.
- **Zen 3:** an otherwise idle virtual machine with AVX2, block time 0.78 ns.

Variants ran alternately, 6 to 24 times each, at 200,000 rows in ranges of 8,192 to 32,768, without decoding. "Best" is
the lowest 5th percentile of any run, which approximates an idle core. "Median" is the median run. Figures are ns per
(phone, row). Load changed between experiments, so compare within a table only, and treat 5% as noise.

Instruction loops on Zen 5 gave the roofline, in cycles for each 512-bit operation:

| AES round | Masked add | Load | Store | Lane permutation | GFNI | Carry-less multiply | Load a mask register |
|---|---|---|---|---|---|---|---|
| 0.5 | 0.27 | 0.56 | 1.1 | 0.5 | 0.5 | 2 | 0.8 |

One addition for each AES round is free on an idle core: 192 of each took 98 cycles, and 192 rounds alone took 96. With
a busy sibling it is not: 192 rounds took 129 cycles, and with 96 loads and 96 additions 171. Then time follows the
number of vector instructions, loads included, and the AES floor hardly shows the contention. A page fault took 3
microseconds. Main memory gave 18 GB/s at 260 to 350 ns, and only about 10 MB of the L3 cache was usable.

## Sharing two AES rounds

The 16 counters differ in 4 bytes on distinct diagonals. Each reaches one column in round 1, and round 2 is an XOR of
functions of single columns, so 7 round instructions give all 16 states after round 2. The ciphertexts are those of
standard AES. The feed-forward and the tree's corrections go into the last round key. Cycles for 4 leaves, from L1:

| Loop | Cycles |
|---|---|
| Plain: 170 rounds | 87 |
| Shared rounds, one vector after another | 83 |
| The same, with the next vector's first rounds in the middle | 76 |
| **The first rounds of 8 vectors together, then the rest** | 75 |
| Fully staggered by hand | 73 |
| 145 rounds and nothing else | 72 |

Written the obvious way, the trick gained almost nothing, because its first rounds are a chain of 22 cycles.

## Where the payloads go

| Design | Commit | Zen 5 best | median | Zen 3 best |
|---|---|---|---|---|
| Rows sorted by slot, masked additions between the AES rounds | 1f8d782 | 12.5 | 25.9 | 35.2 |
| Separate passes, masked additions over 8 rows | 19cedb8 | 12.4 | 20.2 | 32.4 |
| **Separate passes, lookup tables in registers** | e7fbad4 | 11.5 | 18.0 | 29.3 (at 1aafa2f) |

We expected the first to win, at about 19 block times, since additions hide behind AES on an idle core. It needs the
leaf states of all keys and the accumulator in random order, about 190 bytes from beyond L2 for each (phone, row), and it
has the most instructions. With all 32 cores of the Zen 3 busy it took 57 to 68 ns, against 43 to 47 for the third.

The lookup tables are the method of Four Russians without secret addresses: the table is a register, and the control
bits of 4 keys index a lane permutation. That takes 2 instructions for 64 lane additions, where masked additions take 4
and 2 loads. The price is building the tables for each slot and transposing the sums, so it wants many rows and keys.

Tried on top of it, and dropped (Zen 5, each beside the plain version in the same experiment):

| Change | Commit | Best | Plain | Why it did not help |
|---|---|---|---|---|
| Keep a chunk's sums in planes, and move them out during the next chunk's AES | 04f849d | 11.5 | 11.5 | Hides the traffic but doubles the footprint |
| Expand the bottom tree level inside the leaf loop, with no stored states | 2d86f57 | 12.2 | 11.6 | Random reads of all keys' words cost more than streaming states |
| The same, adding the last table straight to the accumulator | 9b05c63 | 13.2 | 11.6 | Random writes to rows that are not in L2 |

On Zen 3 these three ran at 27 to 28 ns against 29 for the plain version, with fewer passes over the accumulator. Larger
spans later gave the plain version a gain of about that size, so we did not return to them.

## Steps that helped

| Change | Gain by itself |
|---|---|
| Pin the instruction order with empty assembly | 25.9 to 21.9 on Zen 5, in one noisy pair of runs; 34.6 to 35.2 on Zen 3, so none there |
| Prefetch the next keys' correction words during AES | Median 24.4 to 20.2 on Zen 5 |
| The first rounds of 8 vectors together | 12.5 to 12.0 on Zen 5 |
| On AVX2, look up 2 keys within a block instead of 3 across both | 28.9 to 25.5 on Zen 3 |
| Offset each key's payloads by a random number of cache lines | 16.0 to 11.3 on Zen 5; 24.6 to 23.5 on Zen 3 |
| 4,096 rows and 16 keys in a span, instead of 2,048 and 8 | 23.5 to 22.9 on Zen 3; 11.3 to 10.5 on Zen 5 |
| Chunks of 16,384 rows instead of 8,192 | 23.5 to 22.8 on Zen 3; 11.3 to 10.5 on Zen 5. Chunks of 4,096 lost 10 to 18%. |
| 64 keys in a batch instead of 32 | 24.1 to 23.5 on Zen 3; 12.1 to 11.3 on Zen 5 |
| Expand the upper tree levels once for each chunk | Within noise at 200,000 rows, where there are only 3 of them |

The compiler needed watching. It ran each block's rounds back to back to save registers, split every broadcast load in
two, and inverted masks so that one masked addition became two instructions.

The cache offset was found by accident. With mimalloc the kernel was 40% slower than with glibc, and 64 keys were slower
than 32. mimalloc gives all payload buffers the same alignment, so one slot of all keys fell into one cache set, and the
prefetches evicted each other. Before that we had taken the slowdown for a lack of L3 cache.

We also expected small working sets to win with all cores busy. They did not: with 32 threads on the Zen 3 the larger
spans and chunks took 31.1 to 32.6 ns and the smaller 32.8 to 34.4. Sequential streams from L3 are cheap, and random
misses are not.

## Second pass: the kernel under contention

In the saturated cluster the kernel took 55 block times against 30 alone. Counting bytes explained part of that: about
130 bytes for each (phone, row) came from beyond L2, and with other cores busy the tree took 29% of
a profile, where its AES rounds need 8%.

The Zen 5 was again shared, at load averages of 20 to 70. So both versions were linked into one program that alternated
them every 50 ms and measured the thread's CPU time, with the accumulator on huge pages, at 2,000,000 rows without
decoding. Figures are median ns per (phone, row). They fall into two modes, about 11 and about 18, which we attribute to
an idle and a busy sibling hyperthread. Only the pairs compare.

| Change | Commit | One thread | 32 threads |
|---|---|---|---|
| Expand the bottom level inside the leaf loop, for 4 keys at a time over 1,024 rows whose sums stay in L2 | 7e50c65 | 12.1 to 11.5 | 20.1 to 18.9 |
| Prefetch the next key's upper levels | 7e50c65 | 11.5 to 11.3; 18.6 to 18.0 | 18.9 to 18.0 |
| Chunks of 32,768 rows instead of 16,384 | 7e50c65 | 11.1 to 10.7; 16.6 to 15.9 | 17.3 to 16.5 |
| Fuse 17 loads into their additions | 5ad2b71 | Within noise | |
| The plane of sums on huge pages, and a prefetch of the sorted rows | 9f8d21c | 18.6 to 18.0 | |
| **All of them, against version 0.1.0** | b141030 | 11.8 to 10.8; 22.2 to 18.0 | 19.4 to 15.0 |

That is 26 block times in the fast mode, 32 in the slow one and 37 with 32 threads. The first three changes took AVX2 from 30.8 to 26.7
and AES-NI from 66.9 to 60.4. The first resembles 2d86f57, which failed because it cycled through the words of all 64
keys. With 4 keys they stay in L2, and the next 4 arrive as a sequential prefetch.

None of these gained, and none was committed:

| Change | Result |
|---|---|
| Groups of 1, 2 or 8 keys; spans of 512 or 2,048 rows; 1 or 3 levels for each span | All within 3% |
| Chunks of 8,192 or 12,288 rows, so that a plane fits in L2 | 8% and 5% slower than 16,384 |
| Chunks of 65,536 rows | Within 1% of 32,768 |
| Compute the next key's corrections between the AES rounds | 17.9 to 18.0 |
| Prefetch exactly the next strip's words into L1 | 18.2 to 18.4 |
| Prefetch the words into L2 only | Within noise |
| Advance the first two rounds of 4 vectors in step | 10.8 to 10.8 |
| Store slots premultiplied, which saves a shift for each correction | Within noise |

We expected the leaf phase to be bound by memory, and the first change to gain 20%. It gained 6%. In the slow mode every
part of the profile grows alike, the AES loop included, so what remains there is the instruction count.

## What is left

The kernel executes 160 AES rounds for each (phone, row), which is 16 block times, among about 100 instructions. The
leaves take 55% of the time, the tree 17% and the payloads 23%.

A call costs about 75 ns a row whatever the batch, so against 64 keys, 32 cost about 10% more each, 16 cost 25 to 30% more and
4 cost over twice as much. Batches of 128 would therefore gain about 5%, and were not built. Masked additions would beat
the lookup tables only below about 8 keys, by our count, and a busy worker's passes are larger. Decoding a key takes 45
microseconds, which is 2% of its update at 200,000 rows.
