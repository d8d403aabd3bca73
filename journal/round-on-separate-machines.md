# The round on separate machines

## The question

On 32 cores, 4 workers for each operator with roles and 70 ms between them leave no core idle. That machine cannot show what limits a 4-core worker that has
its own network card and disk, which is where 0.4.0 left over half of the cores idle. Nor can it show how long 160 MB accumulators take between machines.

The smallest cluster that can has 8 such workers for each operator, and rounds of 50,000, so that each worker has the load that it has among 33.

## 8 workers for each operator

Zen 4 hyperthreads on shared hosts, 20 ms between the operators, 2,000,000 rows, 7,000 sessions in progress, commit `4fdf53c0`. Each row is one run on the same machines, stopped after 340 to 400 s,
and `duet check` passed on each. The Gaussian deviation was 14, to make the totals as large as with 200,000 phones.

| | Rounds, s | Seal to publication, s | The leader's evaluating workers, idle |
|---|---|---|---|
| 0.4.0 | 69, 89, 82, 84 | 48, 35, 9.9, 9.2 | 36% |
| Gaussian | 87, 104, 89, 66 | 13, 14, 13, 12 | 11% in the last round |
| Ranking | 102, 109, 78, and 61 by the rate of an incomplete round | 13, 14, 3.6 | 27%, while the helper's were 12% idle |

- The cores are no longer idle, but on these machines 0.4.0 left only a third idle, so the gain is 1.25 times. An evaluation takes about 18 ms of such a hyperthread, and is now the limit.
- The first two rounds are slower to fill, because every row has 16 bits, and much quicker to publish.
- The scaled deviation was a mistake. A quarter of the phones with twice the deviation has twice the relative variation in a row's count, so a few rows were beyond correction in every round, and each round had a widened pass.
- A serving worker of the leader takes 16 ms for a session: 4 for the scan, 4 to 5 in its I/O threads, and the rest in the kernel and the overlay network.
- With so few workers, roles divide badly: 2.3 serving workers were needed. The primary moved between 2 and 3, with no gain.
- The largest session sent 233 KB, because a refused phone left the worker that had its tree.

That leaves the question of the full size: whether 33 workers for each operator, with one primary and sums over many workers, stay as busy. That is where 0.4.0 was 44% busy.

## 33 workers for each operator

Zen 5 this time, commit `61197847`, in the order Gaussian, 0.4.0, ranking. There was one run of each, not three in alternation, because each takes about 40 core-hours.

| | 0.4.0, Gaussian | Gaussian | Ranking rule, with the range check and the guard |
|---|---|---|---|
| A steady round | 55.4 s | 36.4 s | 42.4 s |
| Updates a second for each core | 13.1 | 19.9 | 17.1 |
| The workers' busy time, with about 4% that the hypervisor withheld | 58% | 81% | 79% |
| Seal to publication, steady | 6.6 s | 2.6 s | 2.1 s |
| Fetch p99 when saturated, with the waits of refused phones | 49 s | 5.3 s | 12 s |
| Upload p99 when saturated | 1.4 s | 2.9 s | 2.8 s |
| Egress for each update | 369 KB | 274 KB | 293 KB |

**Below saturation.** At 70% of the ranking rule's rate, fetch p99 was 0.9 s and upload p99 1.0 s, in one round with no publication beside it.

| | Rounds, s | Idle: the leader's serving and evaluating workers | The helper's |
|---|---|---|---|
| 0.4.0 | 50, 64, 67, 55, 56, 54 | 32%, 44% | 51%, 43% |
| Gaussian | 51, 50, 46, 37, 36, 36 | 11%, 18% | 32%, 20% |
| Ranking | 56, 52, 47, 44, 42, 40 | 12%, 21% | 36%, 22% |

The gain is 1.52 times, and nearly all of it is busier cores: a busy core published 24 updates a second in 0.4.0, and publishes 26 now. Halving the round therefore needs less work for each update. Fully busy workers would take 30 s.

| Milliseconds for each Gaussian update | Leader | Helper |
|---|---|---|
| Evaluation | 9.6 | 10.3 |
| Scans | 1.9 | 1.8 |
| Other user time: TLS, hashing, copies, publication, and the overlay's process | 2.6 | 1.4 |
| The kernel, mostly for the network | 5.1 | 4.3 |
| Withheld by the hypervisor | 1.2 | 1.1 |

- A third of the time is spent on moving bytes. The leader's 13 serving workers each move about 280 MB/s, and take 36% of their time in the kernel.
- The ranking rule was expected to be the quicker one, through its 4-bit rows. Its evaluation took 11.6 and 12.0 ms, so the range check probably costs more than they save. Its rounds were still getting shorter at the end.
- The load machines were 75% busy in the Gaussian run. A faster cluster needs more of them.
- In the third round, 161 loads of a shard failed because the source had moved on to the next version, and 60 fetches were refused for an unknown version. Neither was traced.

A last run reused the ranking deployment at 3,300 sessions a second, with another seed. That was meant only to give new devices, but the seed also draws the rows' popularity, so every popular row was suddenly new. Its widened pass took 14 s and
was followed by a replicated pass of 23 s, probably for counts beyond 16 bits. A single new hit with a third of a round's phones has such a count too, and was not measured. A worker and the primary were killed during the second such publication, so the
run does not show what those faults cost by themselves.
