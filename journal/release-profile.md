# The release profile

## Problem

The README's first command is a release build. It took 345 s on 4 cores of an AMD EPYC with AVX2, and the program had 256 MB. The aim was half
that time and under 50 MB, at no cost to the kernels.

## Options

All on the sources of 0.4.0. CPU times are from one build each, on a loaded Xeon.

| Profile | CPU time of the build | Program |
|---|---|---|
| Thin LTO, line tables (0.4.0) | Not measured | 256 MB |
| Thin LTO, no debug information | 1,832 s, of which the final crate with LTO is 1,011 | 60 MB, or 47 without symbols |
| The same with 2 codegen units | 1,800 s | 46 MB, or 37 without symbols |
| No LTO, 4 codegen units | 1,156 s | 47 MB |

A fifth of the code was copies of `drop_in_place`, one in each codegen unit that needs it. That is why fewer units give a smaller program.

I expected that the kernels would not notice LTO, because they are inlined within one crate. They did. In four alternating runs on the EPYC,
the last profile built in 220 s instead of 345, but:

| | Thin LTO | No LTO |
|---|---|---|
| `update_ns_per_row` at 2,000,000 rows | 8.11 to 8.48 | 8.81 to 8.96 |
| `verify_ns_per_row` | 2.21 to 2.28 | 2.81 to 2.92 |
| The servers' CPU seconds for 3 rounds of 4,000 phones over 200,000 rows | 202 to 239, median 213 | 216 to 243, median 233 |

## Decision

Thin LTO stays, so the build time is not halved: 9% of the servers' CPU costs more than two minutes once. The profile drops the debug
information, uses 4 codegen units and strips the program. `--profile profiling` builds the same code with symbols and line numbers.

Not tried: finding which calls lose their inlining without LTO. Marking them could allow both.

## A side effect

The check for misaligned vector moves assumed that the stack pointer is always aligned. With 4 codegen units a few leaf functions keep it 8 bytes off, correctly, and
the check reported 115 moves. It now reads the stack's depth from the unwind tables, so it also covers negative offsets and needs no symbols. It passes 133,884 moves,
and finds a planted one.

## Staying under 50 MB

Ranges, deltas, the changing catalog and Parquet brought the program to 51.5 MB. Each option was built once, on 32 busy Zen 5 hyperthreads.

| Option | Program | Build |
|---|---|---|
| 2 codegen units everywhere | 48.3 MB | 364 s |
| 1 unit for the dependencies and three small crates, two of those optimized for size, and 2 units for `duet-sim` | 49.8 MB | 223 s, at the same time |
| **Chosen:** also 1 unit for `duet-sim`, and the parsers of arguments, Parquet and regular expressions optimized for size | 49.0 MB | |

The choice costs the servers nothing that three alternating runs on an idle Zen 3 can show. Every check passed.

| At 200,000 rows | Before (`db2dcf1a`) | After |
|---|---|---|
| Updates a CPU-second, in 4 rounds of 5,000 phones with Gaussian values | 59.5, 71.4, 65.2 | 64.2, 68.5, 64.2 |
| `update_ns_per_row` | 11.8, 11.4, 11.3 | 11.4, 11.5, 11.4 |
| `update_all_checked_ns_per_row` | 41.3, 38.8, 42.8 | 40.1, 39.8, 39.9 |
| `fetch_ns_per_row` | 2.79, 2.71, 2.77 | 2.80, 2.80, 2.84 |

Later fixes brought it to 50.7 MB. With 2 units for `duet` and `duet-server`, and 1 for six more crates outside the kernels, it has 47.8 MB. Under an app-supplied rule at 200,000 rows, its servers took 14.5, 13.8, 13.2 and 13.2 ms
for an update, and those of 0.5.0 took 14.9, 14.1, 13.1 and 13.8, in alternating runs on a busy Zen 5.
