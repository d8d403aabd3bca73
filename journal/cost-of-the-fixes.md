# What the fixes of 0.4.0 cost in throughput

Each bug's entry has its own cost. This one compares the whole release (eb6c89b) with 0.3.0 (5ba8064).

**Method.** `duet simulate benchmarks/scenarios/saturated-200k.toml` with its data on tmpfs, on an otherwise idle AMD EPYC with 32 cores. Three alternating runs of each.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Published updates for each second of server CPU | 62.8, 62.1, 62.0 | 62.7, 60.1, 63.7 |
| Median upload in ms | 349, 365, 368 | 349, 370, 360 |

No cost shows. With tmpfs the runs do not measure the added syncs, such as the record of an acked block.

## At 2,000,000 rows

This compares 145f280 with 0.3.0, by `benchmarks/measure-scenario` on `saturated-2m.toml`, in three alternating runs of each on the same kind of machine. Its host had other
tenants, and became faster from run to run.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Published updates for each second of server CPU, steady state of one round | 12.5, 15.2, 19.0 | 10.9, 13.7, 17.3 |
| The same for the whole run | 11.5, 13.3, 18.1 | 11.6, 14.0, 16.0 |
| Slowest seal to publication in s | 19.3, 16.4, 11.0 | 21.3, 14.4, 12.9 |
| Bytes that the largest session sent | 252,275 | 252,705 |

In the steady state each run of 0.4.0 was 9% to 13% below the run before it. The runs of one version differ by more than that, so they do not establish the cost.
