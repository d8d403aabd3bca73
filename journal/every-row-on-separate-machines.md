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
| Against [0.5.0's 62 s](../docs/reference/scaling.md#with-the-sampled-check), on other Zen 4 machines | 3.3 times as long | 0.5.0 has not run them |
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

## The second question

How long does the round take with [cells](every-row-kernel.md), fewer serving workers and [credits](credits.md), against 0.5.0 on the same machines? Do slow phones keep the fleet busy, also after an outage and at twice the capacity, and what rate is left at 30,000,000 rows?
One machine has neither the roles of 33 workers nor the memory for these runs. The cluster is the reference fleet and 24 load machines.

## The table after the change

Commit `8c84432b` and the release 0.5.0, with its default of a sampled check, ran on the same machines, **once for each column**. There was no alternation, and other runs came between the two with full keys.
These cores were **Zen 5** hyperthreads, so the seconds do not compare with those above; only the ratios do. The load machines kept 24,000 sessions in progress.
The measured round is again round 2, after a whole round 0 and a round 1 that was sealed at 50,000 uploads. `duet check` passed in all four runs, on 503,554 to 511,542 updates.

The limit is again 19.375 blocks for each phone and row. The helper's cores did 2.35 blocks a nanosecond and the leader's 2.36. Single machines ranged from 1.42 to 2.97.

| | Full keys | 0.5.0 | Compact keys | 0.5.0 |
|---|---|---|---|---|
| The round, from seal to seal, s | **86.4** | 41.9 | **69.5** | 31.8 |
| Against 0.5.0, where the target was 1.25 | **2.06** | | **2.19** | |
| Against the limit of **25.0 s** | 3.5 | | 2.8 | |
| Updates a second | 2,315 | 4,778 | 2,877 | 6,291 |
| Milliseconds of a core for each update: leader, helper | 49, 49 | 22, 21 | 42, 41 | 16, 14 |
| Evaluation alone | 35, 36 | 10, 11 | 32, 34 | 8, 8 |
| Busy cores of 132, with the withheld time | 114, 113 | 106, 98 | 120, 117 | 101, 88 |
| Serving workers in the middle of the round | 7, 3 | 12, 7 | 6, 3 | 11, 7 |
| Round 0, with 16 bits and the cold start, s | 103.6 | 57.2 | 86.5 | 50.5 |
| Seal to publication, s | 3.0 | 4.6 | 3.3 | 3.2 |
| A fetch, with the waits of refused phones: typical, and the slowest 1%, s | 6.2, 39 | 2.5, 37 | 5.5, 33 | 1.2, 34 |
| An upload, the same | 1.6, 3.5 | 1.3, 3.0 | 1.4, 2.9 | 0.8, 2.2 |
| Refused uploads in the whole run | 0 | 209 | 0 | 0 |

Every measured round began during the publication of the short round 1, and 0.5.0 was still changing roles in it. That costs a short round more, so the steady ratios may be higher.
In their best 15 s the four runs acked 2,638, 5,247, 3,129 and 7,030 updates a second, which are ratios of 2.0 and 2.2.

| Seconds after the seal | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Full keys: own total | 1.54 | 2.23 | 2.55 | It was 2% idle, with 5,902 uploads, which is below the mean. Not traced further. |
| The other operator's total | 1.58 | 2.25 | 2.61 | It waited for the helper's last total. |
| Shards stored | 1.98 | 2.48 | 2.74 | The same worker |
| Version loaded, by the 9 serving workers | 6.90 | 10.06 | 10.06 | The leader's took 2.9 to 6.9 s for the load, and the helper's 0.8 to 1.2. The leader's were four fifths busy. No fetch waits for a load. |
| Compact keys: own total | 0.93 | 1.67 | 2.98 | It was 1% idle, with 7,075 uploads, near the mean. Not traced further. |
| The other operator's total | 0.97 | 1.67 | 2.99 | It waited for the leader's last total. |
| Shards stored | 1.27 | 2.63 | 3.02 | The same worker |
| Version loaded, by the 9 serving workers | 7.31 | 9.55 | 9.55 | As with full keys |

| Percent of the time, from seal to seal: full keys, compact keys | Leader, evaluating | Leader, serving | Helper, evaluating | Helper, serving |
|---|---|---|---|---|
| Computing: evaluation and scans | 75.8, 83.3 | 19.8, 20.9 | 68.4, 80.0 | 29.7, 34.9 |
| Computing: opening, hashing, publication and the index | 0.6, 0.5 | 4.5, 4.7 | 1.1, 1.0 | 7.4, 6.8 |
| Sending and receiving: TLS and messages | 0.7, 0.5 | 13.6, 15.1 | 1.0, 0.8 | 1.9, 1.5 |
| Sending and writing: the kernel and the overlay network | 8.1, 5.4 | 34.1, 35.7 | 10.3, 6.2 | 17.6, 14.2 |
| Withheld by the host | 2.2, 2.3 | 10.2, 8.2 | 6.7, 2.5 | 9.9, 12.2 |
| Waiting for input | 12.1, 7.3 | 15.9, 13.7 | 11.7, 8.8 | 29.3, 26.4 |
| Waiting for other threads | 0.6, 0.7 | 1.4, 1.4 | 0.7, 0.7 | 3.8, 3.7 |
| Waiting for the disk | 0.1, 0.1 | 0.4, 0.2 | 0.1, 0.0 | 0.2, 0.2 |

From the seal until 90% had stored their shards, the evaluating workers waited for input at most 1.2% of the time.

**Of the helper's 86 s with full keys, 55 are evaluation, 2 scans, 10 moving and opening bytes, 6 withheld and 13 idle.** With compact keys the 69.5 s are 51, 2, 6, 2 and 8.

- **The target is missed, and the evaluation alone misses it.** Its 55 s exceed the 52 s that 1.25 times 0.5.0 allows. It takes 18 ns for each phone and row, or 2.2 times its AES. [The kernel's entry](every-row-kernel.md#what-stands-in-the-way) says what stands in the way.
- **The helper's idle time fell from 25% to 14%**, and to 11% with compact keys. The three changes ran only together, so this run does not give each one's gain.
- **Admission probably causes much of the rest.** With full keys the leader had 122 busy cores in the 15 s with the fewest refused fetches, and 111 in those with the most.
- **Compact keys now gain a fifth**, of which 4 s are evaluation, 4 bytes, 5 idle and 4 withheld time. One run each cannot separate that from the hosts' noise.
- **Credits refuse less:** 0.4 fetches for each update, where the pace refused 3.5 to 3.9 with half as many sessions on slower machines.

## 30,000,000 rows

`fleet-30m.toml` ran **once** on the same machines, 70 ms apart, with 1,500 sessions in progress and each worker's whole 16 GiB. Each operator chose 2 ranges and 6 serving workers.
**No whole round of 60,000 was run.** Rounds 0 and 1 were sealed at about 1,600 uploads, and published in 14.4 and 13.2 s. A timeout ended the load after 210 s, and `min_round_size` was 1, so that `duet check` could seal round 2. It passed on 25,587 updates.

| In 90 s of round 2, without a publication | Leader | Helper |
|---|---|---|
| Updates a second | **170** | |
| The limit, counted as above | 537 | 533 |
| Milliseconds of a core for each update, and its evaluation alone | 559, 474 | 582, 501 |
| Busy cores of 132 | 95 | 99 |
| Cores for 750 updates a second, extrapolated: at this utilization, and if all were busy | 582, 419 | 582, 437 |

No upload was refused. In round 2 the upload p99 was 7.8 s and the fetch p99 36 s. Only 12 fetches a second were refused in those 90 s, so more sessions might have used some of the idle quarter.

## What was not run

The speed of `checks_every_row = false` and of `rule = "app_supplied"` after the change, 0.5.0 with slow phones or at 30,000,000 rows on these machines, and any repetition.
[The two runs with slow phones](credits.md#on-separate-machines) used the same machines. All seven runs took 222 core-hours, of which 21 were lost to a start script that did not wait for a port to be released.
