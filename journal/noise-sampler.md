# The sampler of the operators' noise

## Problem

`prio`'s exact sampler took 16 microseconds a sample, or 2,100 core-seconds a round at 2,000,000 rows. It also drew a
shard's rows from one stream, so a single row could not be sampled again. Narrow evaluation samples every row twice, to detect
memory errors, and some rows a third time. The budget was 5 s for 132 million samples, or 38 ns each.

## Options

Only the last was built. The costs of the others are estimates from instruction counts.

| Option | Estimate | Why not |
|---|---|---|
| A rounded floating-point normal | 5 ns | `ln` and `exp` differ between platforms, and two workers must draw the same noise. |
| Box-Muller in 64-bit fixed point | 15 ns | Constant-time, but its error near radius 0 and in the tails is hard to bound. |
| A sum of 5 small samples, each from a scanned 64-bit cumulative table | 40 ns | Constant-time, but too slow without vector code for each processor, and its error is about 2^-57. |
| Rejection from a small half-Gaussian, with a polynomial for `exp` | 35 ns | No margin, and it branches on the seed. |
| One alias table with 128-bit entries | 16 ns, measured | Chosen. Its distribution can be read off the table exactly. |

The table's memory accesses depend on the noise. The exact sampler was not constant-time either, and the threat model says so.

## Accounting

The first plan was the usual one: add `(1 + e^epsilon) n t` to delta, for `n` samples of statistical distance `t`. With
`n` near 2^18 and epsilon 10, a 64-bit table already exceeds a delta of 1e-8. Even at 2^-105 the bound fails above
epsilon 42, which a multiplier of 0.5 exceeds in 10 sessions.

The factor `e^epsilon` is only needed where the sampler has too little mass. So the table rounds every probability up, takes the excess
from the value 0, and extends past 13 deviations by the sensitivity. Let `P` be exact noise and `Q` the table's, with the index 1 for a device
with ratings and 0 for one without. Let `B` be the outputs that `Q0` can produce. For any set of outputs `S`:

```
Q1(S) <= P1(S in B) + n 2^-105                         distance, and the mass of P1 outside B
      <= e^epsilon P0(S in B) + delta + n 2^-105       the guarantee for exact noise
      <= e^epsilon (1 - 2^-88)^-n Q0(S) + delta + n 2^-105
```

The excess is at most 2 units of 2^-107 / columns for each column, so 2^-106 in all. The value 0 has a probability above
2^-17.5 at the largest deviation, 70,945, which gives the 2^-88. A test compares that table with values from 120-digit arithmetic.

## Measured

One thread of a shared AMD EPYC with AVX-512, one run, 2,000,000 rows:

| Noise multiplier | Largest table | Sampling | Building the tables |
|---|---|---|---|
| 1 | 256 KiB | 2.18 s | 0.02 s |
| 5 | 2 MiB | 2.67 s | 0.11 s |
| 64 | 16 MiB | 6.20 s | 0.69 s |

Only the table's size differs between the lines, so the extra time is cache misses. Two smaller tables and a convolution would avoid
them, but would add a second error term for multipliers at which nothing is learned.

## The upgrade

The new sampler gives other noise for the same seed. If an operator released a round's total before an upgrade and again after it, the
other operator could average the two draws. The changelog therefore asks for no round to be in publication during the upgrade.

## The error of the table

The table is not exactly the discrete Gaussian. It ends at 13 standard deviations plus the bound on an update, or
later, and every probability is rounded up slightly, at the expense of the value 0. So:

- A sample's statistical distance from the discrete Gaussian, plus the probability that an update shifts it out of the
  table's range, is at most 2^-105.
- No value in that range is less likely than it should be by more than the fraction 2^-88.

A device changes at most `n = 300 * 66 * max_session_count` noisy lanes, and the noise of all other lanes is the same with
and without its ratings. A guarantee of `(epsilon, delta)` for exact noise therefore becomes
`(epsilon + n * 2^-88, delta + n * 2^-105)`. The reported epsilon includes both terms. For 10 sessions they are 6.4e-22
and 4.9e-27. The bound on `rho` above is that of exact noise.
