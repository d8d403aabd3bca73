# The baseline

Commit `def0491` is the first version that ran a whole private round. Later versions are measured against it.

## Before 0.1.0

The two versions ran alternately, three times each, with the machine and method of
[docs/performance.md](../docs/performance.md#the-whole-cluster), and every check passed. The scenarios are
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

From here on the baseline is 0.2.2, and the method is today's. The machine is the Zen 3, and every check passed. Cells list the runs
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
