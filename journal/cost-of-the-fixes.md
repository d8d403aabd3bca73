# What the fixes of 0.4.0 cost in throughput

Each bug's entry has its own cost. This one compares the whole release (eb6c89b) with 0.3.0 (5ba8064).

**Method.** `duet simulate benchmarks/scenarios/saturated-200k.toml` with its data on tmpfs, on an otherwise idle AMD EPYC with 32 cores. Three alternating runs of each.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Published updates for each second of server CPU | 62.8, 62.1, 62.0 | 62.7, 60.1, 63.7 |
| Median upload in ms | 349, 365, 368 | 349, 370, 360 |

No cost shows. With tmpfs the runs do not measure the added syncs, such as the record of an acked block.
