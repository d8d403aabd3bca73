# One table of leases

## The problem

The scheduler had six kinds of deadline in three files, and none covered the bytes of a sum. With one leader worker's card at 20 Mbit/s, every total waited for that worker,
and nothing was late by any rule. A build without a finished peer waited 30 s, a third attempt at a part 60 s, and a fourth at a copy over 20 s.

## The design

A worker holds one lease for each kind of work, not for each task, because a queued task makes no progress on a healthy worker either.
[The architecture](../docs/design/architecture.md#deadlines) has the rules. Transfers needed the most thought, because a wait has two ends.

| Option for transfers | Result |
|---|---|
| A periodic probe | [Tried earlier](bugs/slow-link-delayed-every-round.md). It cordoned four or five of six equally slow workers. |
| Only the leases of builds | Not enough, by reasoning: all builds wait for the slow worker's accumulator, so none is behind its peers. |
| Each worker's total throughput | Rejected by reasoning: a healthy worker that waits only for the slow one has the lowest of all. |
| The time for which a link is busy | Rejected by reasoning: the source of a large repair is busy for minutes. |
| The end with more slow counterparts than any one of them | Failed in the simulation. With six cards at 2 Mbit/s it cordoned two, for 5 counterparts against 4. |
| Twice as many as most counterparts, and a fifth of the peers' rate | Chosen. |

## Measurements

Real processes on four hyperthreads of a busy Xeon (Emerald Rapids), without LTO: 200,000 rows, 6 workers an operator, rounds of 400, and 55 sessions a second, which is
half the capacity. One card has 20 Mbit/s for 25 to 35 s. A round then fills every 7.3 s, and takes 1 to 2 s from its seal to its publication. Each row is one run.

| Code | Slow worker | Acks of offered, a second | Longest gap between publications | Longest time from a seal | Failed sessions |
|---|---|---|---|---|---|
| Before | Leader's | 33.9 of 55.8 | 26.4 s | | 74 |
| Leases | Leader's | 56.4 of 55.1 | 9.9 s | | 0 |
| And stores as transfers | Leader's | 60.4 of 56.2 | 7.1 s | 3.1 s | 0 |
| And stores as transfers | Helper's | 56.2 of 55.0 | 9.4 s | 6.5 s | 0 |

The last two changes below were measured only in the seeded simulation.

## What failed on the way

The times are from a seal to its publication in the seeded simulation, with one card at 0.5 or 2 Mbit/s.

| Failure | Cause | Change, and its own gain |
|---|---|---|
| A healthy worker with long passes was cordoned | Reads waited for a subtraction that the primary did not know yet. | No transfer is judged while any pass runs. |
| With all cards slow, the only worker with an accumulator was cordoned, and the repairs stopped publication for 80 s | The peers' rates were from before the fault. | Without two rates from the last 4 s, only the accumulator moves. No cordon in 6 seeds. |
| 16 and 21 s if the card slowed just after the sums | Only reads were timed. | A build's stores are transfers too. 2 to 4 s in 8 seeds. |
| 28 s at 0.16 Mbit/s | A repeated build asked the same slow worker of the other operator. | It asks the owner of the same attempt. |
| A wrong adder among two workers was never named | The previous change let such rounds be published, and two workers cannot vote. | An adder checks its own replicated sum and its noise. |
| 8 s | A repeated build read its base from the slow worker. | Reads of blobs are hedged. 2 to 4 s in 5 seeds. |
| 17 s | After its accumulator had moved, the slow worker still built its shards. | Fast reads from the replacement cordon it. 2 s in that seed. |

## Costs and limits

- The scheduler grew by about 300 lines, although two files of deadlines (127 lines) went. The guess that one table would be shorter was wrong: transfers and loads are new.
  The limits of 30 s and 60 s are gone, and a window of 4 s for rates and two thresholds in the workers are new.
- If every card becomes slow within 4 s of fast transfers, a worker that serves more than the others can be cordoned once. That was so in 1 of 8 seeds.
- Totals that cross to the other operator are not timed.
- An idle worker can repeat a build that only waits for the other operator, after 8 s instead of 30 s.

## The rules in 0.5.0

One table decides which work is late, whatever the cause (`scheduler/leases.rs`). A worker holds a **lease** for each kind of work that is awaited from it, and
progress renews it. Progress in uploads or bytes must reach a fifth of the other workers' median rate. A lease expires after 2 s plus three times the other workers'
median wait for a renewal, so an operator that is slow as a whole misses none. The limit doubles with each repetition.

| Work | Progress | When the lease expires |
|---|---|---|
| The first pass of a sealed round | A batch | If another worker of its range is idle, the late one drops its accumulator. It first gets the time that the others need to repeat its share. If all workers of a range are late by four times the limit, one is cordoned, so that another range gives a worker. |
| A part of a further pass | Uploads | It also starts on an idle worker. |
| A build and its `copy_count` copies, while no pass runs | A shard | It also starts on an idle worker, which asks another worker of the other operator for its total. |
| A copy that a round needs | Any repair, within 3.5 s | It also starts on as many idle workers as already run it. |
| Transfers of accumulators and shards | Bytes, as timed by the callers | The worker is cordoned. If no other transfer of the last 4 s gives a rate, its accumulator moves first, which measures one, unless its range has no other worker and no other link is slow. |
| The load of a version | The version | A worker that is cordoned for missed leases stays so. |

Either end can make a transfer slow, so the lease is held by a worker with at least twice as many slow counterparts as most of those have (`scheduler/late_workers.rs`).
A holder that is evaluating a later round also gets the duration of one of its passes.
A late first pass, or being the only late loader, cordons a worker if it happens in two consecutive rounds. A read of a blob also starts at the next holder after 1 s,
or after four times the last read if that is longer.

If a sum's multiset hash is not the plan's, the primary computes the hash again, which corrects a wrong plan. After 12 s of wrong sums the round is evaluated again (`scheduler/mismatch.rs`).
