# One failure detector, and a proxy for any call

## The problem

In 0.2.2 a dead worker cost a few seconds, and a sick one stopped the main job. A worker whose fsync hung stayed "active", and nothing was
published until someone killed it. One that ran 1% of the time stalled rounds for up to 56 s and phones for 111 s. A broken link delayed a
round by up to 35 s ([broken-links.md](broken-links.md)).

The cause was common. A worker was judged by its heartbeat, and each fault that the heartbeat missed had a detector of its own: probes,
reachability, isolation, two kinds of standby, suspicion of hedged calls, and gateway pings. Each had fixed timeouts, so 822 saturated but healthy
workers logged 4,638 false "unreachable" peers. None looked at a disk.

## Options

| Question | Option | Why not, or result |
|---|---|---|
| What is evidence? | Late builds | A build waits for every accumulator and for the other operator, so its lateness names the wrong worker. Late builds are repeated elsewhere, and accuse nobody. |
| | Hedged calls that another worker overtook | Under saturation every worker is overtaken, and callers then avoid the suspect, so the evidence dries up. Not built. |
| | **Times that each worker measures for work that depends on it alone** | They are compared with the median of its peers'. A hung operation counts from its start. |
| How to see a process that hardly runs? | A fixed job of 1 ms | A process that gets 10 ms in each second finishes it in one slice. Not built. |
| | Timer lag on the runtime | A healthy worker with a backlog has that too. Not built. |
| | **A thread that only sleeps** | It uses no processor time, and its lag is independent of the backlog. |
| What happens to a faulty worker? | It loses its session | Then status cannot name it, its files are out of reach, and nothing shows its recovery. That was exclusion, with its fixed 2 minutes. |
| | **It stays registered, with a state and a reason** | A drain takes the same path, so it no longer waits for a publication. |
| How to pass a broken link? | A third worker for sums only | Every caller needed its own logic, and the first round still waited for the transport's timeouts. |
| | **A proxy that passes on encoded bytes** | It needs one method, and no wrapper for each call, which was the objection to it before. It also serves links between the operators. |
| When to use it? | After each failed call | A dropped packet fails nothing for 10 s. |
| | **When a ping is late and a proxied ping is not** | A ping on the control connection comes first, so that congestion is not answered with duplicates. |
| Stale DNS? | Cordon the worker until its name resolves | A rolling restart within the record's lifetime would leave no worker. |
| | **The worker reports its IP address, as one more route** | |

## Results

Each cell is the worst of the runs, in seconds. They used a development build on 24 cores of an AMD EPYC that other work kept at a load average of 200 to 450, so
they are upper bounds. A healthy round takes about 0.1 s in these scenarios. The figures of 0.2.2 come from other workloads, and give only the scale.

| Fault | Runs | Seal to publication | Fetch | Upload | Round in 0.2.2 |
|---|---|---|---|---|---|
| `hung-disks` | 3 | 3.0 | 1.6 | 5.9 | never |
| `failing-disks` | 3 | 2.2 | 1.4 | 2.5 | never, or at an eighth of the rate |
| Syncs of 0.45 s and 1 MiB a second, through a preloaded library | 1 | 2.2 | 2.1 | 4.7 | 78 |
| `slow-workers`, on 2 cores | 8 | 5.9 | 8.3 | 8.1 | 56 |
| `single-links` | 3 | 6.0 | 6.3 | 6.4 | 35 |
| `broken-links` | 3 | 2.1 | 0.8 | 1.0 | 35 |
| `split-workers` | 3 | 6.8 | 5.0 | 5.7 | 60 |
| `long/hundred-workers` | 1 | 7.2 | 4.1 | 4.5 | not run |

The worst case of `single-links` is the link between a worker and its primary, which costs the 4 s of `worker_timeout`. `long/saturated` ran 32 workers on 2
cores, with fetches of up to 28 s. It cordoned nobody, and logged no broken link and no proxy.

The parts act on separate faults, so each row shows one part by itself: the detector in the first four, and the proxy in `broken-links`.

## Wrong guesses

- **That a slow worker could send its phones away.** It took 5 s to learn of its own cordon, and it still completed the handshakes with which a phone
  tests a worker. Fetches took 14.5 s. Service discovery now lists the workers that are out of service, and a waiting phone asks another worker.
- **That cordoned workers were all that it had to list.** One fetch then took 22 s. A slow worker that times out is in no directory, so the list now keeps it for a minute.
- **That a stalled worker would report its stall for 2 s.** On two busy cores one was cordoned only after 12 s, when it registered again. Its reports can leave before the sleeping thread has
  had its turn, and they are too rare to confirm anything. The current sleep now counts, silence confirms a stall, and a late time stands until a good one refutes it.
  Before these three changes 1 of 8 runs on 2 cores exceeded 10 s, and after them 0 of 8.
- **That believing those who cannot reach a cordoned worker settles any split.** A seeded test found two flaws. With three sides, a worker of the surviving side
  was cordoned, and the accusations of other cordoned workers then kept it out for good. And with 2 probes for each worker, a run of 7 neighbors on the losing side needed
  four passes. Those accusations are now void, and each broken link widens the search.
- **That a wide search for broken links was free.** While 200 workers started on one busy machine, late pings made each probe up to 32 others, and each search made 8 proxies
  connect to the target. The descriptors of all processes rose from 29,000 to 65,000 before any load. Probes now stay within the 8 neighbors, and a search asks 3 of them. The count was not taken again.
- **That the result would be smaller.** The code for links, detection and worker states grew from 884 to about 1,530 lines, without comments and tests. There are two mechanisms in place of eight,
  but they also cover disks, stalls, wrong results, duplicate addresses, stale names and proxies for any call.
- **That a fixed arrival rate suited the scenarios.** With eight clusters at once on a saturated machine, 25 phones a second exceeded their capacity, and uploads took
  up to 21 s. The scenarios now use a closed loop, whose rate is bounded by the phones' uplinks.

## Left

- A worker that only the other operator cannot call, while its own calls succeed, is not cordoned. Each of its shards then waits 3 s for another owner.
- With the SDK on HTTP/2, 1 of 8 runs of `slow-workers` on two contended cores had a fetch of 12.4 s. A waiting request now also heeds a refresh that another request has caused, which cannot help a phone with one request.
- The capped disk was imitated in the process, and not measured on a real machine.

## The rules in 0.5.0

Except for `wrong_result`, the evidence must persist for 2 s. Because every limit is relative to the other workers, an operator
that is slow as a whole cordons nobody. A slow majority is cordoned if its times exceed 10 s and 100 times the second shortest.
A worker that has written nothing for a second writes, syncs and reads back 4 KiB, so that its time
stays current (`worker/health.rs`).

A cordon ends when three conditions hold. Its duration has passed, which is 4 s and doubles with each repetition up to 5
minutes, or an hour for `wrong_result`. No evidence remains. And the worker has passed a probe: it has written, synced and read back 2 MiB, and
unless it is cordoned for its links, it has exchanged 2 MiB with a neighbor within a second. A new primary learns of a cordon and its duration from the worker.

At least `copy_count` workers always stay active. If more are faulty, the least harmful faults, which are the last in the table,
are only reported, and end with their evidence. A cordon that a probe can refute then lasts only 4 s, so that a repaired worker replaces a broken one.
A cordoned worker that passes its probes also returns while that gives `copy_count` active workers with disk space.
A drained worker gives up its work in the same way, but still answers calls and fetches.
