# The simulator

The problem: show that the promises hold under faults, on the real processes and the real SDK, with one checker that
also works for 200,000 phones a round on hundreds of machines.

## Checking the sum without the updates

An update is up to 82 KB, so three full rounds are tens of GB.

| Option | Bytes an update | Verdict |
|---|---|---|
| Store every update | about 48,000 | Kept for `--record` only. |
| A random linear form modulo 2^32 | 4 | Misses an error in a lane's top bit half of the time. 32 independent forms would need 128 bytes. |
| Row and lane coefficients modulo 2^64 | 8 | About 2^-28 on paper, because the product of two even numbers loses bits. |
| Row and lane coefficients modulo 2^61 - 1, on the signed difference of two versions | 8 | The first choice: 2^-60. It needs sums that do not wrap. |
| One form modulo 2^32 for each of 32 random row and lane coefficient pairs | 128 | A top-bit error passes each form 3 times in 4, so 2^-13 in all. |
| A random Hankel matrix of bits, with 32 rows | 128 | Chosen: 2^-32 for every error, from 99 random bits a row and no multiplication. |

Only the two choices were built. The first checked equality over the integers, and had to go when phones began to send any `i32`: nearly
every total then wraps. No linear form modulo 2^32 does better than one bit of confidence against an error in a top bit, so the 128 bytes are
the price of 2^-32. A session's record grew from 55 bytes to about 180 (computed). Fetched rows need no storage: ratings are a function of the seed,
the phone and the round of its hits, so the checker regenerates the row indices and compares one CRC-32.

In the differential-privacy mode the sum could have been checked only within the noise's range, which would miss every small error in
the noise itself. The checker has both operators' secrets anyway, so it samples their noise again and stays exact.

## When sessions stop starting

Starting sessions until the last ack would leave up to `concurrency` of them over, and with a training time of 30 s it
would be 30 s of fetches. The simulator instead counts the sessions that are expected to be acked. That needs two
guards. Late phones may hold only the uploads that the open round does not need, or the round never seals. And a tenth
of a round is kept for returning phones, or a short run has none and P3 is never exercised.

## When several shards stop

With a fixed share for each machine, the slowest of 164 finished alone, and the last round took 27 to 29 s against 20 to 27 s.

| Option | Verdict |
|---|---|
| Shards claim uploads from a shared counter | Needs a server, and the coordinators are the bottleneck. |
| Stop at the first ack beyond the last round | The uploads in flight form a round of any size. Below `min_round_size` it is never published, and its acks cannot be checked. |
| The same, with each shard adding between its part of `min_round_size` and its part of a round | Chosen. It needs no messages, and the extra round can always be sealed. |

No shard knows when the others have finished, so `duet seal` or `duet check` seals the extra round.

## Checking one run among several

Checking the records of several runs together would need one fingerprint key and one numbering of phones for all of them, and
all records in one place. The checker instead reads the lists from the run's first fetched version to the head, and checks the
rounds from the first to the last that acks or lists one of the run's uploads. Lists cost 16 bytes an upload. Taking the range
from the acks alone would miss an upload that is applied again in a later round.

## Load on a large cluster

**The primaries.** One-sided uploads need the epoch and the workers' addresses, and every shard asked both primaries for their
whole status every 2 s: 80 statuses of 400 workers a second at 160 shards. The interval now grows with the number of shards, and
the epoch is extrapolated. Each shard also stored on every worker, which is up to 128,000 connections, and now uses 4 of each
operator's. The effect on a primary was not measured.

**Handshakes.** A worker lists 32 random workers, so in a large cluster each refresh replaced nearly the whole sample: every 10 s,
and twice a second after a failure. The load now keeps 64 workers for a minute (`worker_retention`), a probe's connection is
reused, and a worker's load doubles with each 0.5 s of silence. One run each, with 100 workers for each operator on 4 cores, 2 shards,
680 sessions, 2,000 rows, and 2 of the leader's workers stopped after 20 s:

| | Before | After |
|---|---|---|
| Connections for each acked upload | 0.59 | 0.21 |
| Upload p99 in the three rounds, s | 1.9, 1.7, 2.9 | 1.5, 1.4, 1.3 |
| Slowest upload, s | 9.8 | 5.8 |

Sending an upload to a second worker while the first is probed was not built. It would act after 2.25 s at the earliest.

**CPU.** A session at 200,000 rows costs 4.1 to 4.3 ms on loopback, before and after these changes. The profile is flat: Curve25519 22%,
key generation and the proof 18%, the kernel 14%, copying 7%, training 5%, and generating ratings and recording under 3%. A cheaper
session would no longer run the real SDK.

The checker's time went into regenerating each fetch's ratings and reading its rows from memory. It now draws only the row indices,
into a hash set, and combines a CRC-32 of each row. On a record of about 20,000 fetches at 200,000 rows, its user time on one core fell from
2.0 to 2.4 s to 1.0 to 1.4 s in three runs each, downloads included. A cheaper Zipf sampler would change every scenario's ratings.

**A connection for each session.** Shared sockets hid the handshakes from the servers' time, and a whole `Connection` for each phone would
repeat service discovery and forget failed workers. Sessions now share those two and own their sockets. That made `worker_retention` pointless
here, and harmful, because it kept phones on a cordoned worker for a minute; the load no longer sets it.

**CPU, with generated updates.** Shares of the simulator's samples at 200,000 rows, from one profile before and one after:

| Part | Change | Before | After |
|---|---|---|---|
| ChaCha, with the SDK's own use | Update values come from Xoshiro | 3.9% | 2.3% |
| `round` | Add a half and truncate | 0.8% | none |
| The fingerprint | Expand the masks a byte at a time | 1.6% | 0.9% |

A session still went from 3.3 to 3.9 ms, because the wider update key and the authenticated fetch arrived between the two profiles. The rest is the SDK:
keys 25%, elliptic curves 19%, the kernel 11%. Reusing keys between sessions would save much of it, and was rejected because the servers' caches and
the check for omitted rows should see fresh keys.

## Disk faults without privileges

| Option | Verdict |
|---|---|
| FUSE, or device-mapper targets | Need a device or root. |
| A fault-injecting trait inside the nodes | Tests another path than production's, and does not cover the database library. |
| A preloaded library that keeps the synced state itself | The logic would be in C, and its own files would have to survive `SIGKILL` at any instruction. |
| A preloaded library that only asks the simulator | Chosen. The C is about 120 lines, and the state is in Rust, outside the killed process, with a randomized test against a reference. |

Intercepting renames and deletions would not work, because `tempfile` renames through raw system calls. The simulator instead lists a directory
when it is synced, and keeps a hard link to each listed file. Copying a file at each sync would copy the whole Raft database at each commit, so
it saves the old bytes of a page at the first write after a sync.

Two mistakes showed up. The descriptors that the simulator receives lacked close-on-exec. With 206 nodes, workers were still starting while a coordinator
already wrote, so one inherited the database's lock, and that coordinator could not restart. And the proof that the library was loaded was at first the
node's first sync, which failed in the very check that removes syncs; the library now announces itself.

The check for missing syncs removes them with a second preloaded library instead of patching the source, so it needs no rebuild and survives a refactoring. Each of
the three runs loses acked data and stops at version 1, and passes when `kill` replaces `power_loss`. The coordinators' directory syncs are not covered, because a short run writes no snapshot.

## Descriptors of the proxies

With 100 workers for each operator, one process for all proxies held 13,900 descriptors after 50 s, and the number was still rising. A later version of the workers
opened about twice as many connections, which would have needed over 30,000. Proxying only the links that a scenario cuts would not help, since a delay between the operators covers
half of all pairs and random faults cover all. With one proxy process for each 16 nodes, the largest held 1,518 and then 3,337.

## Bit flips

A single flip has no visible effect on a correct cluster, so a fault that never hit any data would pass unnoticed. The worker counts its flips, and a fault ends only once that count has
risen. The first persistent flip of partial sums got no worker cordoned: where one worker was both the adder and the root, it flipped the same bit twice. A flip that stays set now adds the bit.

## An idle period under overload

With slow phones at more than the cluster's capacity, the machine went idle before the last round. There were two causes, both in
the simulator. They were measured at 20,000 rows with 1,200 arrivals a second, on a development build with the phones on one core.

- The task that starts sessions yielded after a few dozen arrivals, and then waited behind thousands of sessions. It fell 8.5 s behind
  in 23 s. Without Tokio's cooperative budget the delay stays at about 2 s.
- The sessions that are kept for returning phones start at the first publication. They queued for a slot behind every waiting upload,
  and began their training when the cluster had nearly nothing left to do. Fetches and uploads now share the slots fairly.

| 4 rounds of 4,000, with 20 s of training | The last fetches wait, s | Idle, s | Run, s |
|---|---|---|---|
| One queue | 32 | about 16 | 100 |
| Each step queues at most as many sessions as there are slots | 23 | about 11 | 89 |
| Each step queues an eighth of that | 12 | none | 78 |

The first guess was that uploads had expired and been replaced, but none of these runs had an expired upload. The run with 100,000 phones in which
the idle period was first seen has not been repeated.

## Faults in sequence

Faults at fixed progress overlap on a fast machine, and two overlapping wipes lose a quorum that neither would lose
alone. So a series waits for readiness and one more publication after each fault, and the load adds rounds until it
ends.

The first version added rounds whatever the backlog. Five such clusters on 2 busy cores fell about 200 s behind, and all
five runs failed inside the simulator: two because the proxies ran out of 20,000 file descriptors, and three because
one-sided sessions timed out, queued behind each other's 2 s status queries. The proxies now release abandoned
connections, a failed query is cached, and a round is added only while at most `concurrency` sessions run. Two of those
scenarios, unchanged, then passed together on 2 cores in 338 and 348 s. The committed ones set `concurrency = 32`, and
the 150 phase faults moved from the test suite to their own check because they need about 8 core-minutes.

## Who runs `duet recover`

First a scenario key, then a count of the wiped coordinators. Both missed two wipes 1.4 s apart, where the first node
had restarted but was not yet a voter. The simulator now does what the restarted coordinator's status asks for.

That exposed a real hazard. When both operators had lost their quorums, it recovered both, each from the other's empty
ledger, and 115 acked uploads were in no list. It now runs one recovery at a time, so such a scenario stops instead.

## Measuring overload

| Attempt | Goodput at 5 times the peak | What was wrong |
|---|---|---|
| 8,000 phones that never give up | 77% | All arrived in the first 8 s, so the measured window was a draining backlog. That server also ran fetches ahead of evaluation. |
| Phones that give up after 3 s, on a machine with a load average of 320 | 37% | The servers got 1.8 of their 4 CPUs, against 2.9 in the peak run. Per CPU second it was 92%. The limit of 4,096 open sessions also throttled the offered rate. |
| The same with no session limit, at load averages of 30 to 40 | 100%, 90%, 83% | Per CPU second: 91%, 88%, 87%. |

The test suite's overload scenario asserts only that the excess is refused and the promises hold, because a goodput
figure depends on the machine.

## CPU at low load

A cluster at 15 uploads a second used about one core in a development build. A profile showed 30%
of all samples in the kernel clearing huge pages for the allocator, and no other large item. Without transparent huge
pages the servers' time fell from 11.5 to 8.5 s, and the largest worker from 276 to 92 MiB.

## Long runs of 0.2.2 and 0.3.0

These come from release builds on a shared virtual machine with 32 AMD EPYC threads, beside other work. The first two are from version 0.2.2, and the others from 0.3.0.

**Random faults.** `scenarios/long/random-faults.toml` ran for 3,621 s and passed every check: 324 faults, 795 rounds and
238,500 updates. The slowest upload of each 5 minutes took 8 to 35 s, outages included. In the 10 minutes in which the
machine's load average rose to over 600, it took 376 s.

**Overload.** `scenarios/measure-overload target/release/duet 20-23` confines the servers to 4 CPUs, measures their peak
at 200,000 rows, and then offers 5 times that rate from phones that give up after 3 s. It needs those CPUs to itself.

| Run | Peak, updates/s | At 5 times the rate | Largest worker, MiB |
|---|---|---|---|
| 1 | 243 | 243 (100%) | 704, then 1,086 |
| 2 | 209 | 189 (90%) | 777, then 1,108 |
| 3 | 199 | 166 (83%) | 783, then 1,009 |

**Disk faults and slow nodes.** `scenarios/long/random-partial-failures.toml` passed every check on a development build: 26 faults,
11 of them power losses, and 4,440 updates in 124 s.

**A large cluster.** `scenarios/long/hundred-workers.toml` passed every check in 36 s. The simulator held at most 462 file
descriptors, and its largest child process 3,337.

**The simulator's own cost.** With Gaussian updates at 200,000 rows, a session costs the simulator 3.9 ms of CPU on a fully loaded
machine. Over 90% of that is the SDK, TLS and the kernel, which a real phone pays too.

## Sessions and faults in 0.5.0

Sessions keep starting until all these uploads are acked. No session starts while those in progress would complete the
count, so no work is wasted, and a rejected upload is replaced. The run ends when both operators have published every
acked round and every fault has run its duration.

A phone returns once its last upload is published. Half of the sessions use a returning phone when there is one, and a
tenth of a round is kept for them, so that phones return even in a run of two small rounds.

Each session opens its own TLS connection, and uploads to the worker that it fetched from unless that fails. A session that
waits to train, or for a seal, closes the connection and opens another. The phones of one process share service discovery
and their knowledge of which workers have failed.

None of them needs privileges.

**Partitions, bandwidth limits and delays** use TCP proxies on loopback, which run only if the scenario needs them. A partition resets no
connection: bytes wait in the proxy until it heals. Each group of 16 nodes has a proxy process of its own, and with a bandwidth limit all nodes share one. If a proxy runs out
of file descriptors or ports, the run fails and names that limit. If the phones do, the simulator prints a warning with the limit,
and they retry.

**Disk faults** need Linux and a temporary directory that allows execution. The executable carries a small library, which it
preloads into the nodes that such a fault may hit. The library asks the simulator before each write, truncation and sync that
goes through libc. Reads, renames and deletions never block or fail. The library comes after any that `LD_PRELOAD` already
names, so a sync that another library swallows counts as not made. A wrapper for `--node-program` must keep that variable.

**A power loss** keeps only what POSIX promises. A file has the bytes and the length that it had at its last sync, and a directory
has the entries that it had at its last sync. A new file thus vanishes unless its directory was synced, it is empty unless it was
synced itself, and a deleted file comes back. All unsynced writes are dropped, never only some of them. The one exception is that opening a file
with `O_TRUNC` destroys its bytes at once. `.ci/checks/missing-syncs` shows that `scenarios/power-loss.toml` fails without the workers' file syncs,
without their directory syncs, and without the coordinators' file syncs.

**Bit flips** are made by the worker itself, on an administrator's call. A worker answers that call only if it was started with
`DUET_ALLOW_MEMORY_FAULTS=true`, which the simulator sets for the targeted workers.
