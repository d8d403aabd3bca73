# 0.5.0 against 0.4.0 on one idle machine

The changes of 0.5.0 were each measured on a busy machine. This compares their sum with 0.4.0 (`acd8056`) on an idle one.

## The release

Commit `10885db9`, with the scenarios of `benchmarks/scenarios/one-machine` on a Zen 3 with AVX2. The [method](#method) is that of the earlier comparison, and every check passed.
**Both targets at 2,000,000 rows are missed, and so is that of the differential-privacy mode.** The [profiles](profiles-of-modes-and-commands.md) say why.

| Updates a server CPU-second | Target | Ratio of the medians, steady state | Whole run |
|---|---|---|---|
| 2,000,000 rows, Gaussian values | 1.25 | **1.00** | 0.92 |
| 2,000,000 rows, the ranking rule against Gaussian values of deviation 1 | 1.4 | **1.04** | 0.86 |
| The same in 5 rounds of 12,000, at `c01c7d10` | 1.4 | **0.94**, from one round | 0.83 |
| 200,000 rows | 0.95 | 0.98 | 0.98 |
| 200,000 rows, rounds of 12,000 | 0.95 | 0.96, from one round | 0.98 |
| One-thread workers | 0.95 | 1.02, from one round | 0.97 |
| The differential-privacy mode | 0.95 | **0.36** | **0.42** |

| Scenario | 0.4.0, steady state | 0.5.0, steady state | 0.4.0, whole run | 0.5.0, whole run | Wall seconds, 0.4.0 | Wall seconds, 0.5.0 |
|---|---|---|---|---|---|---|
| `gaussian-2m` | 10.98, 14.94, 14.40 | 12.54, 14.71, 14.36 | 10.50, 14.37, 13.74 | 11.73, 13.10, 12.68 | 70, 52, 54 | 65, 58, 60 |
| `ranking-2m` | 11.73, 14.86, 12.45 | 12.98, 13.23, 12.95 | 11.52, 14.13, 13.06 | 11.21, 11.37, 11.14 | 65, 52, 56 | 67, 67, 68 |
| The same, rounds of 12,000 | 14.25, 13.86, 15.67 | 12.92, 15.51, 13.33 | 12.71, 13.70, 14.92 | 11.33, 12.53, 10.86 | 166, 155, 143 | 194, 175, 201 |
| `gaussian-200k` | 69.5, 74.2, 73.6 | 72.3, 75.4, 71.2 | 67.6, 70.3, 71.5 | 68.7, 70.2, 69.2 | 26, 25, 24 | 30, 29, 30 |
| `large-rounds-200k` | 73.5, 79.4, 74.0 | 67.7, 70.9, 78.5 | 71.0, 74.6, 73.2 | 66.9, 71.7, 75.9 | 41, 39, 40 | 53, 49, 47 |
| `one-thread-200k` | 111.9, 75.3, 86.1 | 79.2, 89.2, 87.7 | 75.5, 76.5, 77.4 | 69.8, 74.2, 76.3 | 16, 16, 15 | 20, 20, 19 |
| `privacy-200k` | 54.3, 72.8, 79.1 | 24.1, 26.3, 26.2 | 57.4, 61.8, 65.2 | 24.3, 25.9, 26.8 | 15, 14, 15 | 32, 30, 29 |

- **The ranking rule's 1.04 is no gain.** The runs of 0.4.0 span 27%, and the virtual CPUs waited 45 s for their host in its first series, against at most 8 s in any other.
- **By wall time, 200,000 rows are about 20% slower** in all three Gaussian scenarios, although the servers' CPU time is within 5%. The phones share the machine, and took 27% more CPU time than those of 0.4.0 in one profile.
  Whether they explain all of it was not traced.
- **A whole run costs more** at 2,000,000 rows, because the first two rounds evaluate every row at 16 bits.
- **Egress** for each update was 391 to 400 KB under the ranking rule in rounds of 3,000, and 318 to 323 KB in rounds of 12,000.

**AVX-512** was available only on a busy machine: six hyperthreads of a Zen 5, at a load average of 90 to 580. Release builds of 0.4.0 and of `f4923f23` alternated three times over 2,000,000 rows, with 6 rounds of 2,000 phones,
512 sessions and 2 workers for each operator. Every check passed. The CPU time of single rounds varied by a factor of 2, so the steady ratios, which cover two rounds, are weak.

| | 0.4.0, steady state | 0.5.0, steady state | Ratio | 0.4.0, whole run | 0.5.0, whole run | Ratio |
|---|---|---|---|---|---|---|
| Gaussian | 22.3, 20.9, 26.3 | 27.3, 27.6, 22.0 | 1.22 | 24.6, 23.3, 26.0 | 22.1, 22.1, 22.7 | 0.90 |
| Ranking | 24.9, 24.3, 28.7 | 21.9, 21.1, 21.0 | 0.85 | 23.8, 25.7, 23.1 | 18.6, 20.0, 19.3 | 0.81 |

The kernels ran on the Zen 3 at `558a5a78`, whose program is the release's. Cells are nanoseconds per (phone, row) on one thread.

| | 0.4.0, 200,000 rows | 0.5.0, 200,000 rows | 0.4.0, 2,000,000 rows | 0.5.0, 2,000,000 rows |
|---|---|---|---|---|
| The mix without limits | 9.52, 9.25, 10.94 | 9.91, 13.52, 10.19 | 8.64, 8.31, 9.11 | 8.56, 9.75, 8.57 |
| The mix | | 12.21, 12.32, 11.68 | | 10.14, 10.34, 10.44 |
| The mix, every row checked | | 41.5, 55.8, 42.9 | | 38.5, 40.1, 39.2 |
| Fetch | 2.58, 2.44, 2.52 | 2.86, 4.45, 2.77 | 2.19, 2.20, 2.17 | 2.43, 3.02, 2.21 |

## An earlier comparison

The rest of this entry is from before the last changes to the kernels and to the widths. Every target was then missed or unconfirmed.

| Updates a server CPU-second, ratio of the medians | Target | Measured |
|---|---|---|
| 2,000,000 rows, Gaussian values | 1.25 | 1.00 in the steady state, 0.94 over the whole run |
| 2,000,000 rows, the ranking rule against Gaussian values of deviation 1 | 1.4 | 0.86 in the steady state, 0.76 over the whole run |
| 200,000 rows | 0.95 | 1.01 and 1.00, from one run of 0.5.0 |
| One-thread workers | 0.95 | 0.92 over the whole run |
| The differential-privacy mode | 0.95 | 0.38 and 0.46 over the whole run, from two runs of 0.5.0 |

## Method

Release builds alternated three times, 0.4.0 first, on 32 virtual CPUs of an AMD EPYC with AVX2 and no AVX-512. Each series had a fresh virtual machine, on a host with other tenants. The second
reported family 25, model 1, which is Zen 3. `duet simulate` ran with seed 1, the default cluster and ratings, and its data on tmpfs. Every run that completed passed every check. Cells list the runs in order.

| Scenario | Series and commit | Rows | Rounds | Phones a round | Concurrency | Updates |
|---|---|---|---|---|---|---|
| Gaussian | 2, `e7bc45b0` | 2,000,000 | 6 | 3,000 | 1,024 | Gaussian, deviation 7 |
| Ranking | 2, `e7bc45b0` | 2,000,000 | 6 | 3,000 | 1,024 | `source = "ranking"`; for 0.4.0 Gaussian, deviation 1 |
| Small catalog | 2, `e7bc45b0` | 200,000 | 6 | 5,000 | 1,024 | Gaussian, deviation 7 |
| `saturated-200k.toml` | 1, `5445b7f1` | 200,000 | 6 | 15,000 | 1,024 | Gaussian, deviation 25.56 |
| One thread | 1, `5445b7f1` | 200,000 | 5 | 3,000 | 512 | Gaussian, deviation 7, `worker_thread_count = 1` |
| Privacy | 1, `5445b7f1` | 200,000 | 5 | 3,000 | 1,024 | The rule, `noise_multiplier = 1.0`, `max_session_count = 100` |

The rounds are small because the machine's time was limited. The deviation is not scaled up, because that would cause a widened pass in every round of 0.5.0, which rounds of 200,000 do not have.
The choice has two effects. Totals are smaller, so more rows are narrow, which favors the ranking rule's 4-bit rows. And the fixed cost of a round is divided among 67 times fewer updates, which dilutes any
gain for each update. The second effect was not measured apart, so these ratios do not predict [a full round](../docs/reference/scaling.md).

## Updates a server CPU-second

| Scenario | 0.4.0, steady state | 0.5.0, steady state | 0.4.0, whole run | 0.5.0, whole run |
|---|---|---|---|---|
| Gaussian | 12.34, 11.50, 12.07 | 12.41, 11.56, 12.04 | 11.56, 11.86, 11.79 | 11.34, 10.55, 11.10 |
| Ranking | 13.36, 12.49, 12.41 | 10.34, 10.80, 14.52 | 12.84, 12.51, 12.61 | 9.54, 9.31, 10.99 |
| Small catalog | 71.4, 66.4, 65.9 | timeout, timeout, 67.1 | 68.1, 65.9, 63.9 | timeout, timeout, 66.1 |
| `saturated-200k.toml` | 59.2, 64.4, 65.4 | panic, panic, panic | 60.6, 63.6, 68.5 | panic, panic, panic |
| One thread | 120.7, 88.1, 106.3 | 69.9, 77.6, 77.4 | 74.4, 71.3, 74.5 | 67.1, 72.6, 68.2 |
| Privacy | 53.7, 100.3, 37.1 | 22.5, 29.8, panic | 55.7, 57.9, 59.1 | 22.2, 26.7, panic |

- **The panics** were in `transfers.rs`, where two threads could push their start times out of order. `7623c491` fixed that, and series 2 had no panic. `saturated-200k.toml` was not repeated.
- **The timeouts** were my mistake: 195 s for the three scenarios together left the last one 35 and 25 s, and it needs about 34.
- **A steady state of one short round is not usable.** In series 1, 0.4.0 published about a round late, so the CPU time between two publications belongs to other rounds' uploads. Use the whole run there.
- **Privacy.** 0.5.0 checks every row in that mode, which makes the first pass 5.3 times as long as that of 0.4.0. No profile was taken, and `5eb17031` has since changed that mode's widths.
- **Ranking.** The third run is 34% above the median, and I do not know why. The virtual CPUs waited 35, 54 and 4 s for the host during the three runs of 0.5.0, and 9, 19 and 32 s during those of 0.4.0.

## Rates, latency and traffic

| Scenario | Version | Updates a second, steady | Slowest seal to publication, steady, ms | The same, whole run | Egress for each update, KB | Most bytes sent by a phone |
|---|---|---|---|---|---|---|
| Gaussian | 0.4.0 | 352, 325, 335 | 2,613, 3,120, 2,956 | 3,809, 3,120, 3,136 | not reported | 252,701 |
| Gaussian | 0.5.0 | 334, 307, 322 | 2,423, 2,535, 2,079 | 3,242, 2,671, 2,727 | 409, 408, 409 | 190,076 |
| Ranking | 0.4.0 | 382, 355, 348 | 2,560, 2,037, 2,302 | 3,470, 2,602, 2,462 | not reported | 252,699 |
| Ranking | 0.5.0 | 277, 288, 391 | 3,144, 2,014, 1,793 | 3,309, 4,314, 2,956 | 396, 411, 412 | 190,070 |
| Small catalog | 0.4.0 | 1,492, 1,375, 1,341 | 3,861, 4,062, 4,244 | the same | not reported | 185,145 |
| Small catalog | 0.5.0 | 1,115 | 1,628 | 2,093 | 264 | 173,290 |

With the small catalog, 0.5.0 used the same CPU time for each update but published 19% fewer a second, so it left more of the machine idle.

## Kernels

`duet bench --json` on one thread in series 1, in nanoseconds per (phone, row). The updates of 0.5.0 include the range check, except the one without limits.

| | 0.4.0, 200,000 rows | 0.5.0, 200,000 rows | 0.4.0, 2,000,000 rows | 0.5.0, 2,000,000 rows |
|---|---|---|---|---|
| The mix without limits | 8.74, 8.50, 8.58 | 10.78, 9.83, 10.37 | 8.17, 8.04, 8.11 | 8.55, 8.55, 8.65 |
| The mix | | 14.97, 11.44, 12.41 | | 10.30, 10.00, 10.25 |
| The mix, every row checked | | 52.7, 45.1, 44.2 | | 42.2, 41.8, 43.9 |
| 4 bits | | 9.98, 8.86, 9.13 | | 7.46, 7.46, 7.55 |
| 8 bits | 7.99, 7.94, 8.05 | 12.62, 10.98, 11.15 | 7.83, 7.58, 7.53 | 9.60, 9.51, 9.69 |
| 16 bits | 12.39, 12.42, 12.60 | 16.87, 15.67, 15.82 | 12.66, 11.78, 11.75 | 13.90, 14.16, 14.19 |
| 32 bits | 24.4, 24.6, 24.5 | 31.9, 27.5, 29.6 | 25.5, 23.5, 23.2 | 26.0, 26.5, 26.3 |
| A further pass | 0.62, 0.58, 0.79 | 1.64, 1.38, 1.44 | 0.37, 0.36, 0.36 | 0.47, 0.48, 0.48 |
| The checks alone | 3.56, 2.39, 2.51 | 7.06, 7.74, 7.13 | 2.43, 2.13, 2.15 | 5.77, 5.40, 5.96 |
| Fetch | 3.35, 2.37, 2.34 | 2.78, 2.68, 2.94 | 2.16, 2.06, 2.07 | 2.35, 2.14, 2.15 |
| Key generation, ms | 2.38, 2.54, 2.40 | 4.74, 4.24, 4.36 | 3.14, 2.73, 2.84 | 5.59, 4.87, 5.41 |

Without limits the first pass is 21% slower at 200,000 rows and 5% at 2,000,000. A further pass costs 0.16 and 0.24 ms more for each key, so that increase hardly depends on the rows.
This fits a fixed cost for each key, such as decoding the coded words, but no profile confirmed it.
