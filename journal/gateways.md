# Gateways, standby and exclusion

## Problem

With 415 workers, the one-core machine of the leader's primary had no idle time, while workers were half idle
([scaling.md](scaling.md)). It received about 1,500 calls a second over 415 connections, and sent 25 MB for each change of a
directory. The coordinator process took only 18% of that core. The cost was per packet and per peer.

## Options

| Option | Why not, or result |
|---|---|
| A longer pace | Already 800 ms, and it adds to every upload's latency. It does not reduce connections or broadcasts. |
| Followers serve polls and submissions | Only a factor of 2, and it loads the machines that Raft's quorum needs. Not built. |
| Orders in the reply to a report | A third fewer calls, with the same connections. Not built. |
| A proxy that coalesces writes on one connection | Fewer packets, but the primary still decodes each call and sends each broadcast 415 times. Not built. |
| **Workers as gateways, with explicit batches** | At most 250 calls a second from 14 peers, and each broadcast once for each. |

Rounds on 1,000 machines went from 20 to 27 s to 12 to 13 s, with no election, and the primary's machine was 26% idle. The kernels
became faster in between, but that was worth only about 1 s a round on 106 machines. With the primary relieved, the pace was
capped at 400 ms, and the upload p50 fell from 3.4 s to 1.0 s.

## What went wrong on the way

- **Suspicion by timeout cannot tell a dead gateway from a slow primary,** and every worker would go direct just when the
  primary is weakest. So a silent gateway is pinged.
- **Returning to a gateway after 10 s** made a worker that was cut off from the others lose its session every few seconds. It now
  returns only after a ping succeeds.
- **A worker behind a gateway does not see elections.** On becoming a gateway it called the paused old primary, and 6 workers lost
  their sessions.
- **A gateway that cannot reach the primary** stayed in the directory, because it reported through another one. It now uses itself.
- **Bulk transfers delay a gateway** more than they delay a primary, which has none. See the run at 2,000,000 rows.

## Standby

One machine at a tenth of the median speed had held up every reduce by 5 s. A lower weight does not help, since it sends a whole
accumulator however little is in it. Under a third of the median it now gets nothing. On 1,000 machines that left out 0 to 3 of 432
workers in a round. The first round always includes them, and it published 1 to 3 s slower than the next. Reduce groups follow
the directory, so that a standby does not move every worker's connections.

## Exclusion

A worker that only its primary could reach stalled the reduce for good. One report of it proves nothing, since the isolated worker
reports everyone else, so two are needed. The first version, on 102 machines, still stalled for 40 s: the other operator kept asking
the isolated worker for a total, and moved on only after 8 slow failures. That is now a time limit. A single broken link is never
excluded, and the shard moves to another owner instead.

Two workers that could not connect out then voted all four healthy ones out. A worker now reports only while another answers it.

That reopened the first stall for an operator without load: nothing called a third worker, so nobody reported, and a sealed round of
one upload waited for the whole 150 s of a partition. Both versions had depended on the workload to make the calls. Each worker now
probes the next three every 2 s. Asking a third worker only when a report is due would not do, because a reduce of one shard has a
single caller. The probe is a read of an absent blob. A new method would look like a failed connection to the workers of older
versions, and `Ping` has its own connection, which can outlive the ability to open the one that a reduce needs.

A worker that could not reach the other operator gave up its shard after 16 failures. That is 6 s if connections are refused, but
100 s if packets are dropped, and two such workers of six stopped publication for a whole 100 s test. A limit of 10 s left a gap of 65 s,
because the other operator's healthy workers then also gave up, after asking those two in turn. A worker whose request fails now
probes up to 8 further owners at once, and gives up only if none answers.

If every worker has one broken link, each to a different worker, nobody has two reporters and no owner reaches every accumulator.
That stall remained in 0.2.1. [broken-links.md](broken-links.md) has the detours that ended it, and that replaced the probing of
further owners.

Above 12 workers a relay's failure to connect reaches the shard's owner as an ordinary error, so the owner made all 8 attempts, and
one broken link allowed no version in 100 s. The owner now gives up after 10 s of any failure under one plan. Summing the failed
relay's group directly would keep the shard in place, but after a worker's death every owner would call that whole group at once.

## The rules in 0.5.0

Workers gather routine messages for one **batch interval**: 2 ms for each worker in the operator, between 8 and 400 ms. The primary
proposes at most one block in a quarter of that interval, kept between 20 and 50 ms. A primary that loses its quorum commits nothing,
but keeps its workers' sessions for 8 batch intervals unless another is elected (`coordinator/quorum.rs`).

From 32 workers on, √(W / 2) of the W workers also act as **gateways** (`gateway/`). A gateway forwards the others' calls
in batches and receives each broadcast once, so the primary gets at most 250 calls a second at any size. It holds no
state. A worker whose gateway fails both direct pings of a [check](../docs/design/architecture.md#partial-failures) moves to another, or calls the primary itself: at once in an
operator of up to 128 workers, and after three gateways in a large one.

A worker that finds no primary for 0.7 s also asks the next three workers to carry its calls (`primary.rs`). It uses that proxy until the primary answers directly.
[The primary's capacity](../docs/reference/coordinator-capacity.md) is measured with stub workers.
