# Where a round's time goes

## The question

The brief's round takes 36 s on 276 cores, and one machine cannot hold it. Which machines wait, for what, and who is last in each phase? Only the
reference fleet has its sums over 33 workers and its network cost, so nothing smaller answers this.

## Method

`benchmarks/run-fleet` samples every machine: its processor time and that of each of the node's threads four times a second, and the threads' states 20 times.
`benchmarks/profile/summarize_round.py` joins the samples with the logs. Idle time is divided by the sampled states: **threads** if a pass or a scan was running on fewer
threads than there are cores, **disk** if a thread was blocked on one, and otherwise **input**, which means that no work had arrived. The sampler itself takes about 1%.

**The limit** is the AES that no evaluation can avoid. A row needs 1.375 blocks for its tree, and 5 more at 8 bits or 9 at 16. With 9.3% of the rows at 16 bits, one operator
computes 2.7 × 10^12 blocks a round. A loop of nothing but AES rounds, on all cores of all workers at once, gives the rate.

## Before the work on bytes and idle time

Commit `98ca1f45`, the fourth round of `fleet-gaussian.toml`, on the [reference fleet](../docs/scaling.md#method). These machines were Zen 4 hyperthreads, with half the AES rate of Zen 5.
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
