# Sections of a catalog

A worker that holds a range of the rows must evaluate only that range. But the keys permuted the rows over the whole catalog, so a range of leaves was a random subset of every model shard.
[docs/reference/keys.md](../docs/reference/keys.md#positions-and-slots) specifies the result.

## The options

| Option | Result |
|---|---|
| Keep one permutation, and scatter rows between ranges and shards | Every worker would read a part of every shard, in each build and each load. |
| Permute within sections, under one curve of slots for the catalog | The rows of one phone can all lie in one section, and so in a small corner of each table. Their assignment would fail. |
| Rank a section's rows by their position under the global permutation | The old failure bound holds unchanged, but a phone would have to permute a whole section to find one rank. |
| **Permute within sections, each with a whole curve** | A row's slots are uniform in any section. One section gives the old keys. |

## The payloads

We first applied the old hash of the payload slots to each section, and that is wrong. Its bound needs every leaf of the catalog to have its own cell. With a curve for each section, leaves of three sections can share one,
which happens to one key in 2^29.6 whose rows are spread over many sections. No test could have found that.

| Repair | Result |
|---|---|
| Add the section to the digit that distinguishes a segment's leaves | 28 sections need 56 digits for 13, and so 300 more payloads. |
| Interleave the sections into one virtual position, with a shuffle for each offset | The longer last section is not uniform at the finest scale, and the union bound did not close for large sets. |
| **Draw one of 3,584 blocks, and permute all leaves that can fall into it among its 17,303 cells** | Sizes are unchanged, and the bound loses a factor of 1.1. |

## The size of a section

The cells are the CPU time for each key and row at 2,000,000 rows, relative to one section, on a busy Zen 5. The variants ran at once on one CPU, and each cell lists two CPUs. The first column used 2,097,152 rows.

| Rows in a section | **2^20** | 2^19 | 2^18 | 2^17 |
|---|---|---|---|---|
| First pass, ranking widths with the range check, AVX-512 | 0.98, 0.98 | 0.98, 0.98 | 0.99, 0.99 | 1.01, 0.99 |
| First pass, Gaussian widths, AVX-512 | 0.98, 0.99 | 0.98, 0.99 | 0.99, 1.00 | |
| The same with AVX2 | 0.99, 0.98 | 0.98, 0.99 | 0.99, 1.00 | |
| Scan of 128 keys, AVX-512 | 0.97, 0.95 | 1.02, 1.04 | 1.06, 1.09 | 1.11, 1.15 |

We expected the first pass to lose most, and it gains, for a reason that we did not find. Scans are a sixth of the kernels' time, so 2^19 costs nothing on this processor, and we first made it the default.

An idle Zen 3, whose L2 cache is half as large, disagreed. All 32 hyperthreads ran the variants in turn, at 2,097,152 rows with AVX2. The cells are the mean and the range of six runs, relative to one section.

| Rows in a section | **2^20** | 2^19 |
|---|---|---|
| First pass of 24 keys, Gaussian widths | 1.02 (0.99 to 1.06) | 1.04 (1.01 to 1.05) |
| Scan of 96 keys | 1.01 (0.97 to 1.05) | 1.08 (1.04 to 1.11) |

So the default is 2^20. A catalog of 2,000,000 rows keeps its one section, and 30,000,000 rows have 28. A deployment that must divide a smaller catalog can set `section_rows`.

## Partial checks

A range's buckets take 17 KB for each key. Its 1,200 projections and 256 zero sums are linear too, and take 6 KB, so those are what a worker sends.
