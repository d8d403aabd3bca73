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
