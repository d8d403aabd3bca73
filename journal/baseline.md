# The baseline

Commit `def0491` is the first version that ran a whole private round. Later versions are measured against it.

## Before 0.1.0

The two versions ran alternately, three times each, with the machine and method of
[docs/reference/performance.md](../docs/reference/performance.md#the-whole-cluster), and every check passed. The scenarios are
`saturated-200k.toml` and `saturated-2m.toml` in `benchmarks/scenarios/`. Cells list the runs in order, or their range.
The third runs at 2,000,000 rows used `--record`.

| 200,000 rows, 3 rounds of 5,000 | `def0491` | `41115ed` |
|---|---|---|
| Updates/s/server core | 24.8, 25.8, 26.5 | 28.1, 31.6, 30.2 |
| Server CPU over the AES floor | 6.6, 6.6, 6.5 | 6.1, 5.4, 5.6 |
| Upload p50; p99, s | 0.22 to 0.30; 3.5 to 3.6 | 0.18 to 0.21; 0.43 to 0.55 |
| Fetch p50; p99, s | 0.54 to 0.56; 0.9 to 1.4 | 0.77 to 0.93; 1.9 to 2.1 |
| Seal to publish, worst round, s | 9.3 to 9.7 | 4.7 to 5.4 |
| Attempts refused as overloaded | 507 to 791 | 0 |
| Largest worker, MiB | 801 to 870 | 831 to 860 |
| Phone bytes sent; received | 205,870; 98,183 | the same |

| 2,000,000 rows, 2 rounds of 2,000 | `def0491` | `41115ed` |
|---|---|---|
| Updates/s/server core | 3.06, 3.11, 3.50 | 3.32, 3.47, 3.71 |
| Server CPU over the AES floor | 5.6, 5.5, 4.9 | 5.1, 4.9, 4.6 |
| Upload p50; p99, s | 0.46 to 0.54; 1.6 to 1.8 | 0.35 to 0.48; 0.9 to 1.6 |
| Fetch p50; p99, s | 2.6 to 2.9; 5.3 to 7.5 | 6.2 to 7.5; 15.2 to 16.9 |
| Seal to publish, worst round, s | 16.3 to 19.7 | 8.8 to 11.3 |
| Largest worker, MiB | 2,109 to 2,209 | 2,545 to 2,574 |
| Phone bytes sent; received | 244,906; 98,183 | 244,908; 98,183 |

| `duet bench` at 2,000,000 rows, ns per (phone, row) | `def0491` | `41115ed` |
|---|---|---|
| Update | 31.0 to 33.1 | 23.1 to 24.6 |
| Sparsity check | 2.6 | 2.7 to 3.1 |
| Fetch | 4.8 to 5.0 | 6.4 to 6.6 |

- At 200,000 rows the median gained 17%, and the ranges do not overlap.
- At 2,000,000 rows each pair of runs gained 6 to 12%, but the ranges overlap, so three runs do not establish the gain.
- Three figures got worse. Fetches wait longer under saturation, by design ([server-cpu.md](server-cpu.md)). A worker
  takes about 400 MiB more at 2,000,000 rows. The fetch kernel is 30% slower on this AVX2 processor. The causes of the
  last two were not isolated.

## Before 0.2.0

The method and the type of machine are the same, and every check passed. `def0491` has no `benchmarks/measure-scenario`, so
both versions ran under the later scripts and scenarios. Cells list the runs in order.

The host was not quiet during the cluster's runs: the virtual CPUs waited for it for 21, 13 and 7% of the baseline's runs and
18, 4 and 3% of the others. That favors the later version in the rates, the latencies and perhaps the CPU time. The script
measured block times from 0.77 to 1.07 ns, and with 1.00 ns it printed 3.4 times the floor for a run that cost as much as
one with 4.4. So the multiples here are recomputed with 0.772 ns, which `duet bench` gave in most runs on one pinned thread.

| 200,000 rows, 3 rounds of 5,000 | `def0491` | `64f50dd` |
|---|---|---|
| Updates/s/server core | 22.6, 25.1, 25.6 | 29.1, 32.7, 32.5 |
| Server CPU over the AES floor | 7.5, 6.8, 6.6 | 5.9, 5.2, 5.2 |
| Updates/s | 416, 508, 625 | 482, 769, 748 |
| Upload p99, s | 3.7, 4.4, 3.7 | 1.09, 0.47, 0.50 |
| Fetch p99, s | 3.5, 1.2, 1.1 | 3.4, 2.4, 2.7 |
| Seal to publish, worst round, s | 13.8, 12.8, 10.5 | 4.2, 2.4, 2.4 |
| Attempts refused as overloaded | 496, 1,010, 840 | 0, 0, 0 |
| Largest worker, MiB | 839, 864, 829 | 794, 774, 773 |

| 2,000,000 rows, 2 rounds of 2,000 | `def0491` | `64f50dd` |
|---|---|---|
| Updates/s/server core | 2.93, 3.01, 3.03 | 3.83, 3.85, 3.87 |
| Server CPU over the AES floor | 5.8, 5.7, 5.6 | 4.5, 4.4, 4.4 |
| Updates/s | 68, 77, 83 | 87, 111, 111 |
| Upload p99, s | 3.1, 1.7, 2.0 | 2.4, 1.5, 1.6 |
| Fetch p99, s | 9.0, 7.2, 7.6 | 15.0, 13.0, 7.0 |
| Seal to publish, worst round, s | 26.9, 23.9, 22.2 | 20.0, 15.8, 16.8 |
| Largest worker, MiB | 2,114, 2,143, 2,093 | 2,158, 2,170, 2,144 |

| At 70% of each run's own saturated rate, 2,000,000 rows | `def0491` | `64f50dd` |
|---|---|---|
| Sessions/s | 48, 54, 58 | 61, 78, 78 |
| Upload p99, ms | 566, 542, 531 | 404, 458, 350 |
| Fetch p99, s | 2.29, 1.85, 2.13 | 2.18, 1.83, 1.53 |

| One thread, ns per (phone, row) | `def0491` | `55d0df1` |
|---|---|---|
| `avx2-vaes`, 200,000 rows: update | 33.7, 36.9, 33.3 | 23.8, 24.1, 26.5 |
| Sparsity check | 2.7, 2.7, 3.5 | 2.8, 2.7, 2.8 |
| Fetch | 5.2, 5.2, 7.1 | 4.8, 4.6, 5.1 |
| `avx2-vaes`, 2,000,000 rows: update | 31.0, 32.9, 37.9 | 24.4, 26.1, 29.6 |
| Sparsity check | 2.7, 2.7, 2.7 | 2.6, 2.7, 2.9 |
| Fetch | 4.6, 5.5, 6.2 | 4.4, 4.6, 4.5 |
| `aes-ni`, 200,000 rows: update | 53.1, 55.7, 56.0 | 49.6, 48.2, 50.1 |
| Sparsity check | 5.3, 5.1, 5.2 | 5.3, 5.2, 5.2 |
| Fetch | 7.0, 7.2, 7.7 | 7.1, 7.1, 7.3 |

| A phone's median CPU for a session at 2,000,000 rows, ms | `def0491` | `55d0df1` |
|---|---|---|
| 50 ratings | 10.7, 11.0, 11.8 | 7.1, 7.7, 8.2 |
| 300 ratings | 11.1, 11.4, 12.4 | 7.7, 7.7, 8.5 |

- Updates/s/core gained 30% at 200,000 rows and 28% at 2,000,000, and the ranges do not overlap. Against the baseline's
  medians in the earlier comparison, the gains are 26% and 24%.
- The fetch kernel is no longer slower than the baseline's, and a worker's memory is back within 3% of the baseline's.
  The later `duet bench` puts its tables on huge pages, which may account for part of the kernels' gain.
- Fetches still wait longer than the baseline's under saturation.
- At 2,000,000 rows the worst round took 16 to 20 s from seal to publish, where `41115ed` took 9 to 11 s. The baseline
  also slowed, from 16 to 20 s to 22 to 27 s, so the host explains only part of it. The two later versions did not run
  alternately, and the cause was not isolated.
- `memory-2m.toml`, with 2 workers per operator, gave 4.06 and 5.85 updates/s/core beside the first and third runs. The
  second is 2.9 times the floor, so fewer and larger workers may cost much less CPU. Two runs do not establish it.

## 0.2.1

The same method on the Zen 3, whose host was quieter: the virtual CPUs waited for at most 1.2% of a run. The script now takes the
fastest of 15 block times, and gave 0.771 or 0.772 ns every time. Every check passed. Cells list the runs in order.

| | `def0491` | `a30e1c1` |
|---|---|---|
| 200,000 rows: updates/s/server core | 22.0, 25.9, 25.5 | 33.8, 31.3, 33.8 |
| Server CPU over the AES floor | 7.8, 6.6, 6.7 | 5.1, 5.4, 5.0 |
| 2,000,000 rows: updates/s/server core | 2.71, 3.04, 3.01 | 3.97, 4.00, 4.15 |
| Server CPU over the AES floor | 6.3, 5.6, 5.7 | 4.3, 4.3, 4.1 |
| Seal to publish, worst round, s | 23.2, 19.1, 19.5 | 15.0, 15.2, 14.8 |
| At 70% of each run's own rate: sessions/s | 56, 64, 64 | 83, 85, 88 |
| Upload p99, ms | 314, 372, 358 | 546, 370, 328 |
| Fetch p99, s | 1.70, 2.13, 2.49 | 2.43, 2.19, 2.79 |
| One thread at 2,000,000 rows, ns: update | 32.6, 31.0, 33.1 | 23.3, 23.0, 23.2 |
| Sparsity check | 2.7, 2.7, 2.6 | 2.7, 2.7, 2.7 |
| Fetch | 5.2, 4.5, 5.3 | 4.4, 4.3, 4.3 |

Updates/s/core gained a third at both sizes. The latencies are no better than the baseline's, at a third more load.

The suspected regression of seal to publish did not appear when three versions alternated on a Zen 5. The worst round at 2,000,000
rows took 13.3 to 15.7 s for `def0491`, 8.9 to 10.2 s for 0.1.0 and 8.5 to 10.0 s for 0.2.0. Their updates/s/core were 3.9 to 4.5,
5.2 to 5.3 and 6.8 to 7.3.

## 0.2.2

The same method and machine. Every check passed.

| | `def0491` | `05cd2c1` |
|---|---|---|
| 200,000 rows: updates/s/server core | 24.9, 24.6, 26.4 | 31.7, 32.7, 35.6 |
| Server CPU over the AES floor | 6.8, 6.9, 6.5 | 5.4, 5.2, 4.8 |
| 2,000,000 rows: updates/s/server core | 2.91, 2.89, 3.38 | 3.88, 4.51, 4.35 |
| Server CPU over the AES floor | 5.9, 5.9, 5.1 | 4.4, 3.8, 3.9 |
| Seal to publish, worst round, s | 20.8, 19.2, 16.7 | 16.0, 13.6, 13.9 |
| At 70% of each run's own rate: sessions/s | 61, 59, 72 | 80, 96, 92 |
| Upload p99, ms | 443, 316, 430 | 289, 373, 379 |
| Fetch p99, s | 2.49, 1.87, 1.93 | 1.46, 2.23, 1.99 |
| Largest worker in `memory-2m.toml`, MiB | 2,473, 2,486, 2,471 | 2,532, 2,541, 2,690 |
| One thread at 2,000,000 rows, ns: update | 31.2, 29.4, 29.7 | 24.2, 23.1, 22.9 |
| Sparsity check | 2.6, 2.6, 2.6 | 3.3, 2.6, 2.6 |
| Fetch | 5.1, 4.4, 5.0 | 5.1, 4.2, 4.2 |

This is not a gain over 0.2.1, since no kernel changed. Two comparisons in the preceding 90 minutes, of commits that differ only in
the handling of broken links, were worse at 2,000,000 rows. `7ee8973` gave 3.87, 4.27 and 3.51 updates/s/core against the baseline's
2.85, 3.19 and 3.06, and `cf12d50` gave 4.12, 3.86 and 3.98 against 3.08, 3.24 and 2.96. The median of all nine is 3.98, or 4.3 times the
floor, against 3.06. The update kernel's nine times at that size were 22.9 to 25.1 ns, and once 29.1.

The method of these sections is that of `docs/performance.md` at commit `0af3a38`, which also has the old kernels' figures and
their roofline.

## Narrow evaluation

From here on the baseline is 0.2.2, and the new builds ran rounds of 10,000 phones where 0.2.2 ran 3,000. The machine is the Zen 3, and every check passed. Cells list the runs
in order.

| Updates/s/server core | 0.2.2 | `4194eee` | `9a6753e` |
|---|---|---|---|
| 2,000,000 rows, third round | 4.46 | 12.25 | |
| 200,000 rows, rounds 3 and 4 (3 to 5 for 0.2.2) | 35.2, 35.3, 43.2 | 63.2, 70.0, 74.1 | |
| The same runs, round 4 alone | | 52, 52, 57 | |
| 2,000,000 rows, fourth round (third for 0.2.2), 15 minutes later | 4.99, 5.05, 4.70 | | 11.99, 11.97, 15.43 |

- **The first definition of the steady state overstated the rate.** It began at the second publication. Round 2 has no predicted
  widths and is published late, so much of round 3 was evaluated before that interval began. At 200,000 rows the five intervals of one
  run took 347, 234, 122, 194 and 108 core-seconds. That made a gain of 1.5 times look like 2.0. The steady state now begins one round later.
- **One round is a short interval.** The run with 15.43 was only 10% faster than the others over all five rounds, and the
  cause was not isolated.
- **The kernels gain less with all cores busy.** The update, the check and the fetch together went from 29.9 to 12.0 ns on one
  thread, and from 40.4 to 21.0 ns on 32, in single runs. The virtual CPUs waited longer for the host around the second pair.
- **Latency at 70% of capacity is worse than that of 0.2.2 above**, at 2.6 times the rate and with rounds of 10,000 instead of 700.
  Only the round that overlaps no publication is fast. The cause was not isolated.
- The largest worker at 2,000,000 rows took 1,827 MiB with `4194eee` and 1,554 MiB with `9a6753e`. The allocator's configuration
  changed between them, among other things.

Single runs of that time were not repeated later. `uniform-2m.toml` gave 7.9 updates/s/core against 4.46 for 0.2.2. With false checksums from none, 0.1% and 1% of
the phones, two rounds of 2,000 gave 9.5, 10.0 and 9.7. `benchmarks/measure-commands` gave 3.2 s for a start at 2,000,000 rows, 3.8 s for a restart and 1.1 s for an export.

## After the work on the kernels, I/O and publication

Commit `502af36` alternated with 0.2.2 (`0af3a38`) on the Zen 3, with the method of `docs/reference/performance.md`, and every check passed. The virtual CPUs waited for under 0.1% of the
time, but the host's speed still rose by a quarter. Version 0.2.2 ran under `benchmarks/measure-baseline`, with rounds of about the same duration: 7,000 phones
against 20,000 at 2,000,000 rows, and 8,000 against 15,000 at 200,000.

| Target | Result | Verdict |
|---|---|---|
| 3 times 0.2.2 at 2,000,000 rows with AVX2 | 2.8 times, over whole runs | Missed |
| The same with AVX-512 | 1.9 times, with small rounds | Missed |
| 2 times at 200,000 rows | 1.6 times | Missed |
| 0.9 times when every row needs 32 bits | 1.05 times, over whole runs | Met |
| An upload p99 of 0.5 s at 70% of capacity | 0.78 s | Missed |
| A fetch p99 of 1 s in that run | 0.65 s | Met |
| A worker's memory of 1,536 MiB | 1,525 MiB | Met, except with wide rows |
| 8,192 MiB at 20,000,000 rows | 8,461 MiB, with `318cd10` | Missed |
| A phone sends 255,000 bytes | 252,275 at most | Met |
| A phone takes 10 ms of CPU | 9.0 ms, with `318cd10` | Met by the median session in five of six runs |
| The noise takes 50 core-seconds a round | 13 | Met |

### All runs

**The steady-state figures of 0.2.2 at 2,000,000 rows were lost**, because an error in a summary script displaced them from the saved output. What remains is the
duration of each whole command, with its start, its first three rounds and its checks, so the ratio is taken from those. It includes the phones' CPU time and
idle time. The steady 16.9 is 3.4 times the 4.99 of the previous section, but that compares different hosts, and 0.2.2 at 200,000 rows was a quarter faster on this one.

| 2,000,000 rows | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| 0.2.2, seconds for 35,000 updates | 252 | 222 | 202 |
| `502af36`, seconds for 100,000 updates | 235 | 246 | 208 |
| Ratio of those rates | 3.06 | 2.58 | 2.77 |
| `502af36`: updates/s/core, steady state | 16.93 | 15.66 | 19.62 |
| From the start of the servers | 16.23 | 15.41 | 18.50 |
| Updates/s, steady state | 480 | 447 | 557 |
| Upload p99, s | 3.49 | 3.49 | 2.90 |
| Fetch p99, s | 1.75 | 1.89 | 1.59 |
| Seal to publication, s | 7.5 | 7.6 | 5.8 |

| 200,000 rows | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Updates/s/core, steady state, 0.2.2 | 42.3 | 44.3 | 46.0 |
| The same, `502af36` | 62.8 | 72.9 | 79.5 |
| Ratio | 1.48 | 1.64 | 1.73 |
| Ratio from the start of the servers | 1.58 | 1.66 | 1.74 |
| Upload p99 of the run, s, 0.2.2 | 0.41 | 0.39 | 0.35 |
| The same, `502af36` | 1.34 | 2.62 | 2.67 |
| Fetch p99 of the run, s, 0.2.2 | 2.27 | 1.85 | 1.95 |
| The same, `502af36` | 0.99 | 0.86 | 0.77 |
| Slowest seal to publication, s, 0.2.2 | 2.8 | 2.4 | 2.0 |
| The same, `502af36` | 16.4 | 14.6 | 15.5 |

Two figures are worse than with 0.2.2 at 200,000 rows. Saturated uploads wait longer, and the first two rounds, which have no predicted widths, publish much later.

- A fourth pair, meant to replace the lost figures, had a contended host. Version 0.2.2 did not finish within 330 s, while its CPUs waited for 8% of the time. Commit `987b02a`
  then gave 19.10 updates/s/core in the steady state and 14.22 from the start, since the contention apparently ended during its run. That pair gives no ratio.
- On an idle Zen 5 with 8 CPUs, three alternating AVX-512 runs gave 22.3, 23.0 and 23.0 against 11.9, 12.6 and 11.5. The rounds had 2,550 to 3,500 phones, and 1,150 to 1,500 with 0.2.2.
- Earlier AVX-512 pairs ran on 8 CPUs of a Zen 5 that compilers shared, with 2 workers for each operator and a slightly earlier build. They gave 25.8, 22.2 and 28.5 against 14.4, 11.0 and 11.7.
  Their rounds had 3,000, 950 and 1,300 phones against 1,000, 350 and 400, so the fixed cost of a round weighs far more than it should.
- `uniform-2m.toml` gave 9.38 updates/s/core in the steady state. Its whole command took 82 s for 15,000 updates, which the table compares with the fastest run of 0.2.2.
- The rounds of `latency-2m.toml` had an upload p99 of 0.37, 0.53, 0.69, 0.78 and 0.62 s. Its rate was 60% of the saturated run just before it, and 71% of `awkward-2m.toml` just after it.

### Why the targets are missed

These are profiles of all CPUs during the fourth round, with commit `318cd10` on a slower host. The runs gave 11.85 updates/s/core with rounds of 10,000 at 2,000,000 rows, and 75.2 with rounds of
20,000 at 200,000. Cells are milliseconds for a session at both operators. The kernels' floors are those of [zen3-kernels.md](zen3-kernels.md) with a busy sibling. At 200,000 rows, where rows have
16 bits, the AES floor is scaled by the number of blocks. The floor of I/O is the Zen 5 figure of [io-cost.md](io-cost.md).

| Threads | 2,000,000 rows | Floor | 200,000 rows | Floor |
|---|---|---|---|---|
| First pass | 56.4 | 44 | 7.0 | 6.2 |
| Scans | 14.4 | 9.6 | 1.4 | 1.0 |
| I/O, and opening and verifying requests | 9.1 | 1.7 | 4.8 | 1.7 |
| Publication | 4.5 | | 0.2 | |
| All | 84.4 | 55 | 13.3 | 8.9 |

- **At 2,000,000 rows** the kernels take 85% of the servers' time, and the first pass is within 1.3 times of its floor. No other function exceeds 1.2%. A ratio of 3 needs 8% less
  in all, which is half of everything outside the kernels. Rounds of 200,000 would spread the fixed cost of a publication further, and were not run on one machine.
- **At 200,000 rows** a ratio of 2 allows 11.3 ms, of which the kernels take 8.4. The rest would have to fall from 5.0 to 2.9 ms, and its profile is flat: the largest entry, `memmove`, is 0.3 ms.
- **The upload p99** met its target only in the round that overlapped no publication. Rounds of 8,000 last 24 s, and a publication ran for 14 to 20 s of them. The median is already 0.32 s.
  That run was not profiled, and [publication.md](publication.md) has the designs that were tried.
- **Memory at 20,000,000 rows** is 3% over. `publication.md` found 7,392 MiB before the first publication, which leaves 800 MiB for it.

### The cost of the defenses

The guard, the second token and expiring keys may slow a round by 3%. No round was timed with and without them, because runs differ by far more than that. `time_guard` took 0.15 to 0.21 s alone, and 0.18 to 0.25 s in three of 32 concurrent
copies. For both operators that is 0.04% of a round of 20,000. The [second token](deviating-operator.md) adds no verification, and changes the time of one by under 1 µs. Key expiry was not timed. No function of either is
among the 47 largest of the profile at 2,000,000 rows, which go down to 0.1%.
