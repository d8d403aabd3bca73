# Where a round's time goes

## The question

A round of 200,000 phones over 2,000,000 rows takes 36 s on 276 cores, and one machine cannot hold it. Which machines wait, for what, and who is last in each phase? Only the
reference fleet has its sums over 33 workers and its network cost, so nothing smaller answers this.

## Method

`benchmarks/run-fleet` samples every machine: its processor time and that of each of the node's threads four times a second, and the threads' states 20 times.
`benchmarks/profile/summarize_round.py` joins the samples with the logs. Idle time is divided by the sampled states: **threads** if a pass or a scan was running on fewer
threads than there are cores, **disk** if a thread was blocked on one, and otherwise **input**, which means that no work had arrived. The sampler itself takes about 1%.

**The limit** is the AES that no evaluation can avoid. A row needs 1.375 blocks for its tree, and 5 more at 8 bits or 9 at 16. With 9.3% of the rows at 16 bits, one operator
computes 2.7 × 10^12 blocks a round. A loop of nothing but AES rounds, on all cores of all workers at once, gives the rate.

## Before the work on bytes and idle time

Commit `98ca1f45`, the fourth round of `fleet-gaussian.toml`, on the [reference fleet](../docs/reference/scaling.md#results). These machines were Zen 4 hyperthreads, with half the AES rate of Zen 5.
It is one run, and `duet check` passed on its 1,054,982 updates.

| | |
|---|---|
| The round, from seal to seal | **61.2 s**; the next took 65.3 |
| The limit, at 1.13 blocks a nanosecond on each of an operator's 132 cores | **18.1 s**, so the round takes 3.4 times as long |
| A fetch, with the waits of refused phones, since the load exceeds the capacity | Typically 3.9 s, and the slowest 1% over 50 s |
| An upload | Typically 1.6 s, and the slowest 1% over 3.1 s |

Filling is a stream, so all machines end it with the seal. The publication overlaps the next round.

| Seconds after the seal | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Own total | 1.59 | 2.82 | 3.37 | A slower machine: its host withheld 25% of its time. |
| The other operator's total | 1.70 | 2.85 | 3.40 | It waited for the other operator, whose last total came 30 ms earlier. |
| Shards stored | 2.57 | 3.14 | 3.47 | The same worker. The version was published at 3.64. |
| Version loaded, by the 19 serving workers | 7.33 | 9.26 | 9.74 | Not traced. It was 19% idle, and no fetch waits for a load. |

| Percent of the time, from seal to seal | Leader, 21 evaluating | Leader, 12 serving | Helper, 26 evaluating | Helper, 7 serving |
|---|---|---|---|---|
| Computing: evaluation and scans | 70.6 | 21.4 | 55.8 | 38.8 |
| Computing: opening, hashing and publication | 1.1 | 4.3 | 2.0 | 5.1 |
| Sending and receiving: TLS and messages | 1.1 | 13.4 | 1.6 | 1.9 |
| Sending and writing: the kernel and the overlay network | 10.8 | 33.1 | 14.0 | 15.0 |
| Withheld by the host | 5.1 | 15.8 | 8.9 | 9.2 |
| Waiting for input | 7.9 | 10.1 | 14.6 | 25.6 |
| Waiting for other threads | 3.2 | 1.4 | 2.6 | 4.0 |
| Waiting for the disk | 0.0 | 0.6 | 0.4 | 0.4 |

From the seal until 90% had stored their shards, the leader's evaluating workers were 95% busy, and two thirds of that was the end of the round's evaluation and the start of the next.
Its serving workers waited for input 27% of that time, because they held answers back for those workers.

So the machines are busy, and the tail is 0.3 s. The leader is the limit, and of its 61 s, 27 are evaluation, 5 scans, 16 moving and opening bytes, 5 withheld and 7 idle.
Each machine needs less to do: the evaluation takes 1.5 times its limit, and everything else twice that limit again.

## After the work on bytes and idle time

**The question.** How far is the same round from its limit now, which machines wait, and how long does a round with a sudden hit take to publish?

Commit `1110c0d8`, the same round and fleet, on other Zen 4 machines with 2% less AES rate. It is one run, and `duet check` passed on its 1,055,124 updates.
The two versions did not alternate on the same machines, so the gain of 8 to 18% includes whatever the hosts differed by.

| | |
|---|---|
| The round, from seal to seal | **56.2 s**; the next took 53.4 |
| The limit, at 1.11 blocks a nanosecond on each of an operator's 132 cores | **18.4 s**, so the round takes 3.1 times as long, and the next 2.9 |
| A fetch, with the waits of refused phones | Typically 2.8 s, and the slowest 1% over 46 s |
| An upload | Typically 1.4 s, and the slowest 1% over 2.8 s |

| Seconds after the seal | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Own total | 1.79 | 2.22 | 2.71 | A slower machine: its host withheld 30% of its time. |
| The other operator's total | 1.84 | 2.24 | 2.73 | It waited for the other operator, whose last total came 20 ms earlier. |
| Shards stored | 2.09 | 2.47 | 2.80 | The same slower machine. The version was published at 2.98, and the next at 4.86. |
| Version loaded, by the 21 workers that served it | 9.67 | 11.95 | 12.58 | Not traced. It was 5% idle, and no fetch waits for a load. |

| Percent of the time, from seal to seal | Leader, 21 evaluating | Leader, 12 serving | Helper, 26 evaluating | Helper, 7 serving |
|---|---|---|---|---|
| Computing: evaluation and scans | 68.3 | 23.1 | 55.3 | 42.2 |
| Computing: opening, hashing and publication | 1.1 | 5.0 | 2.2 | 5.4 |
| Sending and receiving: TLS and messages | 1.3 | 13.0 | 1.7 | 2.2 |
| Sending and writing: the kernel and the overlay network | 10.8 | 30.9 | 13.5 | 15.9 |
| Withheld by the host | 4.4 | 18.6 | 4.1 | 8.5 |
| Waiting for input | 12.9 | 7.5 | 21.9 | 21.9 |
| Waiting for other threads | 0.9 | 1.5 | 1.0 | 3.6 |
| Waiting for the disk | 0.1 | 0.4 | 0.4 | 0.3 |

From the seal until 90% had stored their shards, the evaluating workers of both operators were 97% busy or more, and the leader's serving workers waited for input 16% of the time. The tail is 0.3 s.
Of the leader's 56 s, 24 are evaluation, 5 scans, 15 moving and opening bytes, 5 withheld and 7 idle.

**The roles converge slowly.** When the rows went from 16 bits to 8, the leader had 9 serving workers, and its evaluating ones became 34% idle. It added one at a time, and had 13 only after 105 s.
Its evaluating workers then waited for input 4.6% of the time, which is why the next round was faster.

The first two rounds were published in 9.7 and 11.0 s with no refused upload. The third had 1,620 refusals, and the largest session without a retry sent 233 KB, against 190 KB in the next run. Neither was traced.

### A sudden hit

The same machines then ran four rounds of `fleet-ranking.toml` with `new_hit_count = 1`, so a third of each round's phones rated one new row. `duet check` passed on 854,821 updates, and no upload was refused.

| Round | Filled in, s | Seal to publication, s | The widened pass starts and ends, s |
|---|---|---|---|
| 0, with 16 bits | 88.4 | 10.1 | 4.6 and 9.2 |
| 1, with 16 bits | 91.2 | 12.5 | 4.5 and 12.0 |
| 2 | 70.9 | **7.6** | 2.4 and 7.2 |
| 3 | 63.2 | **9.7** | 2.2 and 8.8 |

No round needed a replicated pass. At commit `61197847`, on Zen 5, a round in which every popular row was new had needed one and 40 s; that harder case was not repeated.
The target of 8 s was met in one round of two. In round 3 a worker's part of the widened pass typically took 3.0 s, 90% were done in 4.3 s, and the last took 6.4 s.
That was a serving worker, which spent only 1.8 s of it evaluating.

## At 30,000,000 rows

**The question.** Do 444 cores publish 750 updates a second within 6 GiB a worker, and what do a dead disk, three killed workers and a failover cost? Roles and even ranges need the full number of workers.

Commit `1110c0d8` and `fleet-30m.toml` with 2,400 sessions in progress, on 54 workers for each operator in 5 ranges, 70 ms apart. These were Zen 4 hyperthreads too. It is one run, and [a later one](release-runs.md#30000000-rows) replaces it.
The largest worker took 4.6 GiB of memory, and a phone sent 273 KB.

| Round | Updates a second | Seal to publication, s | Fetch p99, with the waits of refused phones, s | Upload p99, s | Refused uploads |
|---|---|---|---|---|---|
| First, with 16 bits | 260 | 22.9 | 28 | 7.3 | 52 |
| Second, with 16 bits | 238 | 29.9 | 35 | 10.9 | 246 |
| Third | 410 | 7.5 | 19 | 6.7 | 0 |
| Fourth, with faults | 435 | 7.7, mostly without load | 17 | 7.5 | 170 |

The other tables are of the third round, the only one with predicted widths and no fault. It starts with the publication of a round of 16 bits.
With 99% of the rows at 4 bits, which need 3 blocks, an operator computes 7.9 × 10^12 blocks a round, apart from the range check.

| | |
|---|---|
| The round, from seal to seal | **146 s**; the next took 138, with the faults |
| The limit, at 1.15 blocks a nanosecond on each of the helper's 216 cores | **32 s**, so the round takes 4.6 times as long |
| A fetch, with the waits of refused phones, since the load exceeds the capacity | Typically 2.3 s, and the slowest 1% over 19 s |
| An upload | Typically 2.2 s, and the slowest 1% over 6.7 s |

| Seconds after the seal | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Build started | 0.02 | 3.61 | 3.71 | All of the helper's workers waited for its primary, which for 3.5 s had a batch without a worker. The cause was not traced. |
| Own total | 3.84 | 6.39 | 6.87 | A worker of the helper, for the same reason |
| The other operator's total | 5.53 | 6.48 | 6.97 | It waited for the helper, whose last total came 0.1 s earlier. |
| Shards stored | 6.58 | 6.82 | 7.29 | The same worker. The version was published at 7.52. |
| Version loaded, by the 28 workers that served it | 11.0 | 32.3 | 144 | It was evaluating at the seal, and needed no table until its role changed. |

| Percent of the time, from seal to seal | Leader, 40 evaluating | Leader, 14 serving | Helper, 42 evaluating | Helper, 12 serving |
|---|---|---|---|---|
| Computing: evaluation and scans | 63.1 | 37.9 | 65.8 | 43.9 |
| Computing: opening, hashing, publication and the index | 0.9 | 2.8 | 1.2 | 2.6 |
| Sending and receiving: TLS and messages | 0.9 | 3.9 | 1.2 | 1.8 |
| Sending and writing: the kernel and the overlay network | 7.5 | 16.6 | 9.6 | 12.1 |
| Withheld by the host | 3.7 | 6.1 | 5.5 | 15.2 |
| Waiting for input | 22.7 | 26.6 | 15.7 | 18.7 |
| Waiting for other threads | 1.0 | 5.9 | 0.9 | 5.7 |
| Waiting for the disk | 0.1 | 0.2 | 0.1 | 0.1 |

From the seal until 90% had stored their shards, the leader's workers waited for input 39% of the time and the helper's 23%. The tail is 0.5 s. In the next publication it was 1.8 s, behind a worker whose host withheld 58%.
The helper is the limit, and of its 146 s, 76 are evaluation, 13 scans, 19 moving and opening bytes, 11 withheld and 27 idle.

The rate was uneven. It was 510 updates a second for a minute, with the helper's evaluating workers 8% idle, and about 330 in the round's last 40 s, with up to 48% idle.
An index was being built in those 40 s, but the run does not show that it was the cause.

**The faults** came 10 s into the fourth round, all at once at the leader. The primary and four workers of four ranges and three zones were killed, one worker's data was deleted, and all restarted after 20 s.
A new primary took over after 1.5 s, and no file lacked a copy after 13 s. The rate was 290, 400, 430 and 520 updates a second in successive periods of 8 s.

**The check is not a clean pass, through a mistake in the procedure.** The load's timeout ended it 4 s after the fourth seal, which left 1,452 uploads in a fifth round. `duet check` has to seal that round, and the minimum size was 15,000.
A second load added 13,966 uploads, but the check takes the records of one run only. It therefore failed, and named exactly 13,966 unrecorded uploads and the sum of that fifth round. **It found no violation in the four
full rounds**, in any ack or in any fetch of the first load. At least two thirds of each operator's workers were removed while it read the versions. Give a load a timeout that lets it fill its last round.

## What stands in the way

Neither size is within twice its limit. The machines are mostly busy and the tails are short, so each needs less to do.

| Obstacle | The measurement | What it would take |
|---|---|---|
| The evaluation has other work between its AES rounds. | 24 s against 18.4 at 2,000,000 rows. With all its data in the L1 cache of a Zen 5, the kernel still takes [1.3 times its rounds](kernel-roofline.md#the-roofline). | Fewer blocks, which changes the keys for [about 5% each](kernel-roofline.md#what-stands-in-the-way). |
| Rows of 4 bits and the range check are further from that limit. | 76 s against 32 at 30,000,000 rows. On Zen 5 the kernel alone takes 1.5 times its rounds at 4 bits, and the check [adds 30%](kernel-roofline.md#why-the-ranking-rule-was-slower) at 2,000,000 rows. | The rest of that factor has not been profiled at this size. |
| Bytes are expensive on this network. | 15 s of the leader's 56. A KB costs [5 to 6 µs at each end](cost-of-a-byte.md#two-machines), ten times a loopback socket, and two copies in each operator are a promise. | A network that does not run on the workers' cores, or [compact keys](compact-key.md), which these runs did not use. |
| The scans and the hosts' share are not in the limit. | 10 s of 56, and 24 s of 146 | No loop of a scan is [above 30%](kernel-roofline.md#what-stands-in-the-way). |
| Workers wait. | 7 s of 56, and 27 s of 146 | Roles that move several workers at once, and finding what slowed the larger catalog for 40 s. |

At 2,000,000 rows, evaluation, scans and bytes alone take 44 s, which is 2.4 times the limit. Only the last row of the table is a matter of coordination, and it is worth at most 12% and 18%.
