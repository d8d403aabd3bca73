# The runs of release 0.5.0 on separate machines

## The questions

- **30,000,000 rows.** Does a run with a dead disk, three power losses and a failover pass `duet check`, and what are the latencies below capacity? One machine cannot hold two operators with five ranges and roles.
- **1,000 machines.** Do the primary, the gateways and the sums keep up with over 400 workers for each operator? One machine has neither the memory for them nor their network cost.
- **A tenth of that size, first.** How many sessions in progress and how many load machines saturate one-core workers? The large run can be afforded once, and both depend on the network's cost.
- **The reference fleet.** How much faster than 0.4.0 is the release on the same machines? On 32 cores 0.4.0 leaves no core idle, so one machine cannot show that ratio.

## 30,000,000 rows

[The scaling page](../docs/reference/scaling.md#a-catalog-of-30000000-rows) has the figures. One deployment took two loads, each with its own check, and both passed. The rate, the publication, the memory and the latencies without faults met their targets.
**Fetch p99 with faults missed: 18.4 s against 15.** The machines were Zen 5, and the [earlier run](where-the-time-goes.md#at-30000000-rows) had Zen 4, so the doubled rate says nothing about the code.

- The third round began with the publication of a round of 16 bits. Its last 30 s ran at 930 to 990 updates a second. Over the round, the evaluating workers were idle for 15% of the time, and the serving ones for 23%.
- The round at 760 arrivals a second shows 737, because it includes the start of the load.
- The dead disk was an ext4 file system that was shut down under its worker. That worker was cordoned 5.6 s later, with the election in between. The power losses dropped unsynced writes.

**Why fetches waited.** The election took about 1 s, and no file lacked a copy after 15 s. But two of the lost workers evaluated the same range, and had added 30 s of the round's uploads.

| Seconds after the first fault | -7 to 1 | 1 to 5 | 5 to 9 | 9 to 13 | 13 to 17 | 17 to 21 | 21 to 25 |
|---|---|---|---|---|---|---|---|
| Acks a second | 800 | 570 | 570 | 300 | 300 | 610 | 850 |
| Uploads that the leader evaluated again, over all ranges | 0 | 16 | 5,922 | 6,605 | 2,302 | 82 | 0 |
| Refused fetches | 0 | 0 | 0 | 1,900 | 8,160 | 4,504 | 809 |

An ack needs every range, so the range that was repeating work held up the others, and the leader's workers were 40 to 58% busy meanwhile. Two designs were not built. Workers of other ranges could take the repeated work, but each
would first have to index that range's tree. Or the repetition could yield to new uploads, which moves the delay to the publication.

The earlier run's check had failed because its load timed out with a last round that was too small to seal. `duet check` now checks the rounds before such a round, and names it as unchecked.

## Rehearsals for 1,000 machines

**Real processes did not fit.** 800 and then 320 workers on three or four hyperthreads spent their time in TLS handshakes, timed out, and connected again. With 128, the load acked 39 uploads a second, and timed out unchecked.
That showed one cost that grows with the product of workers and shards: version 0 has no serving shards, so each serving worker reads every exact shard from its holder. It is paid once.

**Virtual time did fit.** The seeded simulation ran 48 s with 400 workers for each operator in 3 minutes, under its checkers, and lost 17 workers and the leader's primary halfway. It cordoned nobody, and no publication took over 2.7 s.

| Calls of both operators in 12 s without a fault | 100 workers each | 400 workers each |
|---|---|---|
| To the coordinators | 10,359 | 10,247 |
| To gateways | 10,209 | 34,738 |
| Probes | 7,200 | 28,800 |
| Reads of serving shards | 1,715 | 7,168 |

No number of calls grows faster than the workers. The gateways' bytes grew ten times, to 62 MB, because each worker gets the whole directory.

**A tenth of the size** had 52 and 42 one-core Zen 4 workers, 24 cores of load, rounds of 20,000 and 6,000 sessions in progress, at commit `f4923f23`. `duet check` passed. A round took 7.9 to 8.3 s, and was published 2.1 to 2.8 s after its seal.
The round in which the primary and two workers stopped took 10.1 s. The load machines were about 80% busy, and the leader's serving workers about 90%. In two of those, the kernel, the overlay and the hypervisor took 64% of the time, and scans 5%.

## 500 machines

A request for 1,000 machines was refused, and 500 was the limit. The question became whether 450 workers with two cores each publish 200,000 updates in 6 s.
They took 6.2 s on average, at commit `419adba4`, and `duet check` passed on 2,480,880 updates. [The scaling page](../docs/reference/scaling.md#500-machines) has each phase.
Version 0.2.2 took 10 to 11 s on 1,000 one-core machines. Those were other machines, so that is no ratio, and **whether 900 separate workers keep up remains unanswered**.

- The 32 workers that were sampled in detail were 77% busy, and few fetches were refused after the fourth round. More sessions in progress might have given a higher rate.
- The leader started with 199 serving workers. One adjustment moved 40 of them, 14 s into the load, and the later ones moved 12 and 9.
- The election took 1.3 s. The last batch of the round with the faults was assigned 6.8 s after its seal, probably because its holders were frozen. Meanwhile the next round filled, and two sealed rounds refused 8,446 uploads.
- Those two versions were published 1.1 s apart. 2,111 loads of a shard then failed because the source had moved on to the later version.

## The reference fleet

Zen 4, in the order Gaussian, 0.4.0, ranking. There was one run of each and not three in alternation, because each takes about 55 core-hours. All five checks passed, and [the scaling page](../docs/reference/scaling.md#with-the-sampled-check) has the figures.

| Target | Result | |
|---|---|---|
| A Gaussian round 2.0 times as fast as 0.4.0 | 1.51, as it was on Zen 5 at `61197847` | Missed |
| A ranking round 2.2 times as fast as that Gaussian one | 1.31, as it was there too | Missed |
| Workers 85% busy | 85%, of which 7 to 9% was withheld | Met, if withheld time counts |
| The same with 70 ms between the operators | 80%: the leader's 86%, and the helper's 73% | Missed |
| Seal to publication in 3 s | 3.1 to 3.3 s under the ranking rule, and 3.5 to 12.8 s with Gaussian values | Missed |
| The first two rounds in 12 s, with no refused upload | 11.7 and 10.8 s with none; under the ranking rule 13.5 and 12.0 s with 26 | Met with Gaussian values only |
| Both p99 in 1 s at 70% of the rate | 1.3 to 2.0 s | Missed |
| Both in 3 s while a worker and a primary die | 2.1 and 2.6 s | Met |

A helper with two thirds of the leader's cores was not run. The gain is 1.37 times from busier cores, and 1.10 from less work for each update. The leader is the limit, with its workers 90% busy,
so [what stands in the way](where-the-time-goes.md#what-stands-in-the-way) is unchanged.

**Two steady rounds needed a widened pass without any sudden hit**: one of 1,563 rows with Gaussian values, and one of 344 rows under the ranking rule. Each pass took 6 to 7 s. Why those rows were beyond correction was not traced.

**The roles now follow a change of widths in one step.** When the rows went from 16 bits to 8, three workers changed to serving at once, 11 s after the publication, and the next three rounds were equally long. Four had taken 105 s before.

**The end of a load misleads them.** About 10 s after the ranking load stopped, the leader went from 12 serving workers to 26, the most that it allows, and the helper to 25. An idle operator adjusts nothing, so the next load started with
7 evaluating workers. It needed three adjustments and 50 s to recover, and its first round took 87 s and refused 689 uploads. The earlier run on Zen 4 had gone from 7 to 16 at the helper, so the larger steps did not introduce this, but they may worsen it.
Probably the interval's median was a busy sample for one role and an idle one for the other. It was found too late for this release. Skipping an interval in which the load falls by half would be the first thing to try.

The load at 70 ms had a session of 233 KB without a retry, as did the next, against 190 KB in the first. That was seen before and is still not traced.

## The cost

| Run | Core-hours |
|---|---|
| 30,000,000 rows | 112 |
| A tenth of 1,000 machines | 11 |
| 500 machines, of which half was their start | 223 |
| The reference fleet | 253 |
