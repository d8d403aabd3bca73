# Checking every row on separate machines

## The question

How long does the reference fleet's round take now that [every row is checked](checking-every-row.md), with full keys and with compact keys, and where does its time go?
Both were only estimated. One machine cannot hold a round of 200,000 phones over 2,000,000 rows, and has neither the sums over 33 workers nor their network cost.

## Method

Commit `004d95eb` ran `fleet-ranking.toml` and then `fleet-compact.toml` on the same machines, **once each**, with the sampling of [the earlier tables](where-the-time-goes.md#method).
The cores were Zen 4 hyperthreads. Ten load machines kept 12,000 sessions in progress, which exceeds the capacity. `duet check` passed on 377,970 and 502,103 updates. Both runs together took 102 core-hours.

The tables are of round 2, the first with predicted widths, which had all 200,000 uploads. To save time, `duet seal` ended rounds 0 and 1 at 100,593 and 25,861 uploads with full keys, and round 1 at 50,481 with compact keys.
So the widths of the full keys' round were predicted from a round of half its size. The load continued for 50,000 uploads after the seal.

**The limit** is the AES of this check: 1.375 blocks for the tree and 18 for the lanes of each phone and row, or 7.75 × 10^12 a round.
A loop of AES rounds on all cores at once did 1.15 blocks a nanosecond on each of the helper's 132 cores, and 1.19 on the leader's. Single machines ranged from 0.73 to 1.45.

## The table

| | Full keys | Compact keys |
|---|---|---|
| The round, from seal to seal | **206.0 s**, or 971 updates a second | **205.8 s**, or 972 |
| The limit | **51 s**, so the round takes 4.0 times as long | The same |
| Against [0.5.0's 62 s](../docs/reference/scaling.md#results), on other Zen 4 machines | 3.3 times as long | 0.5.0 has not run them |
| Updates a second for each core | 3.5 | 3.5 |
| Evaluation of one upload at the leader and at the helper | 79 and 87 ms | 87 and 90 ms |
| Updates a second in round 0, with 16 bits, after its first minute | 900 to 940 | 940 to 990 |
| A fetch, with the waits of refused phones: typical, and the slowest 1% | 10.5 and 23 s | 10.2 and 23 s |
| An upload, the same | 1.6 and 3.3 s | 1.6 and 3.2 s |
| The largest session without a retry, KB sent | 190 | 90 |

| Seconds after the seal | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Full keys: own total | 1.51 | 2.35 | 12.68 | It started another build after the widened pass. |
| The widened pass's own total | 9.43 | 12.42 | 12.77 | Each operator waits for its slowest part. The leader's was a serving worker with 13,416 uploads, twice an evaluating worker's. It took 9.3 s, 4.0 of them in the kernel, and missed its lease. |
| Shards stored | 12.57 | 12.69 | 12.84 | The same build. The version was published at 12.9. |
| Version loaded, by the 14 serving workers | 13.79 | 14.36 | 14.97 | Not traced. No fetch waits for a load. |
| Compact keys: own total | 1.29 | 1.70 | 1.92 | More work: 9,722 uploads, where the mean is 7,700. It was 1% idle. |
| The other operator's total | 1.43 | 1.78 | 2.05 | It waited for the leader, whose last total came 0.13 s earlier. |
| Shards stored | 1.67 | 1.95 | 2.08 | The same worker. The version was published at 2.3. |
| Version loaded, by the 14 serving workers | 3.26 | 3.85 | 4.03 | A slower machine: its host withheld 28% of its time. |

The widened pass had 677 rows. The half-sized round 0 may have caused it, so the 12.9 s are no steady figure.

| Percent of the time, from seal to seal: full keys, compact keys | Leader, 26 evaluating | Leader, 7 serving | Helper, 26 evaluating | Helper, 7 serving |
|---|---|---|---|---|
| Computing: evaluation and scans | 73.3, 80.8 | 10.6, 10.0 | 80.9, 84.1 | 10.2, 10.5 |
| Computing: opening, hashing, publication and the index | 0.3, 0.2 | 3.0, 2.3 | 0.6, 0.5 | 2.2, 1.9 |
| Sending and receiving: TLS and messages | 0.4, 0.3 | 11.6, 11.2 | 0.7, 0.5 | 0.8, 0.6 |
| Sending and writing: the kernel and the overlay network | 4.1, 3.6 | 26.5, 23.5 | 5.7, 3.8 | 5.9, 5.1 |
| Withheld by the host | 1.1, 1.6 | 5.3, 6.1 | 2.2, 0.9 | 0.8, 1.1 |
| Waiting for input | 20.5, 13.1 | 39.9, 44.2 | 9.6, 9.8 | 76.0, 76.9 |
| Waiting for other threads | 0.4, 0.4 | 2.6, 2.4 | 0.4, 0.4 | 3.7, 3.6 |
| Waiting for the disk | 0.1, 0.0 | 0.5, 0.3 | 0.0, 0.0 | 0.4, 0.3 |

From the seal until 90% had stored their shards, the evaluating workers waited for input 8 to 9% of the time with compact keys. With the widened pass, the leader's waited for 34% and the helper's for 20%. The last 10% took 0.15 s or less.

The helper is the limit. **Of its 206 s with full keys, 131 are evaluation, 5 scans, 15 moving and opening bytes, 4 withheld and 51 idle.** With compact keys they are 136, 5, 11, 2 and 52.

## What follows

- **The evaluation is the round.** It takes 43 ns for each phone and row, which is 2.6 times its AES. Even with every idle core at work, the round would take 155 s.
- **Compact keys gain nothing here.** They send a fifth of the upload's bytes between the operators, but their evaluation costs as much.
- **The estimate of 2.4 times was too low.** It amounts to 118 s of evaluation and 31 s for the rest, which are 131 and 75.
- **The floor on the serving role costs most of the idle time.** A fifth of the workers must serve, and the helper's seven were 80% idle, which is 35 of its 51 idle seconds. Two would do, which would give it 19% more evaluating workers.
- **The first split of the roles assumes the sampled check.** 23 of the 66 workers started as serving, and 9 of them changed after 30 s. The first 40 s ran at 560 to 690 updates a second.
- **Cheaper bytes cannot help yet.** The leader's serving workers spend almost 40% of their time on bytes, including 3.5 to 3.9 refused fetches for each update, but they are 43 to 47% idle.

A wrong guess: one `duet status` in the first minute showed evaluating workers at anything from 3 to 100%, which looked like a fault of the dispatch. That figure covers one second, about one batch of 28 keys. Over the round the helper's were 90% busy.
