# The coordinators' throughput

There are two questions. Can the coordinators take 50,000 uploads a second? And how little CPU does the leader's primary
need when it has one slow core and 430 workers? [docs/reference/coordinator-capacity.md](../docs/reference/coordinator-capacity.md) has the
current figures. Every figure below is one run of `duet bench-ledger`.

## The profile

The leader's primary with one runtime thread, sampled by `perf` for 20 s on a shared machine. 430 workers evaluate 40
uploads a second on average, so a backlog builds. It used 0.45 cores for about 17,500 uploads a second.

```sh
duet bench-ledger --workers 430 --evaluations-per-second 40 --rounds 4
```

| Symbols | Share of samples |
|---|---|
| Kernel | 26% |
| Ed25519: one receipt for each 12 uploads | 23% |
| h2, hyper, tonic | 13% |
| Block execution, the chain's hash tables, the garbage test | 9% |
| Allocation and copies | 8% |
| Scheduler | 5% |
| Tokio | 5% |
| TLS | 3% |
| Hashing, borsh, Raft and the rest | 7% |

About half of the time is the cost of calls and a quarter is signatures. The expectation from reading the code was that
the scheduler's scans would dominate. They did not.

## The changes

The last three were measured with one build in which each could be switched off.

| Change | Measure | Without | With |
|---|---|---|---|
| Verify a block's receipts in parallel | Uploads a second, 400 workers, idle machine (8 rounds without, 24 with) | 54,800 | **112,900** |
| At most 16 blocks in one pace | Cores of the leader's primary, light load | 0.38 | **0.27** |
| | Blocks a second | 48 | 14 |
| | Submission to ack, p50 | 21 ms | 48 ms |
| Scan blobs every 4 paces unless a repair is under way, and cache the plan's members | The scheduler's and the scans' share of the profile above | 12.2% | **7.8%** |
| Index unassigned batches by their holders | The scheduler's share of the profile above | 8.9% | **5.3%** |

"Light load" is 430 workers, 20,000 uploads a second offered in submissions of 32, and one runtime thread, with six such
runs side by side on an otherwise idle machine. Under it, the last two changes made no measurable difference: 0.27 cores
with and without. They matter only with many small batches and a backlog.

**Receipts.** One block is in flight at a time, and the helper starts only when the leader has executed it. Each spent
about 0.4 s of every second on execution, so throughput stopped at 55,000 while the primary used 0.9 of its 4 threads. A
receipt's validity depends on no state, so it can be computed first, in any order. This gains nothing on one core. There
the same alternation leaves the primary 35% idle at its limit of 40,000 uploads a second.

**Blocks.** An unpaced primary starts a block whenever the last one ends, and a block costs it about 3 ms however small it
is. The 27 ms that pacing adds are small beside the 800 ms for which a worker of such a cluster gathers a segment. In a
cluster of 4 workers the interval is 0.5 ms.

**The index.** A fast worker runs out of local batches but keeps room in its queue, so every step looked up the holders
of the whole backlog. The scheduler now starts from the workers that have room.

## From 0.1.0 to 0.2.0

Single runs on different days and hosts, which did not alternate, so they establish no trend.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| Uploads a second, 400 workers | 112,900 | 93,700 |
| Uploads a second, 16 workers | 72,000 | 79,800 |
| Uploads a second from slow phones; from fast phones | 3,430; 3,490 | 2,810; 3,480 |

With 400 workers 0.2.0 proposed 5.8 blocks a second, each of about 16,000 uploads.

## Tried and dropped

**Routine orders in the answer to a report,** to save polls, with a sealed round's orders urgent only for a short queue:
0.26 cores against 0.27 under the light load, and the run took 41.6 s against 40.5 s. Orders would also arrive on two
channels, which gives up their order. It might gain more where a packet costs more than on loopback.

## Not tried

- Batch verification of Ed25519. It does not accept exactly the signatures that `verify_strict` accepts, and both
  operators must reach the same verdict on every input.
- Sending a block to the helper before the leader has executed it. That would overlap the two executions, but the
  target is met without changing the protocol.

## Slow phones

The first scenario had 20,000 rows, 50 to 300 ratings and a TLS handshake for each request. With fast phones the machine
carried only 2,100 such sessions a second: 10.8 ms of the servers' CPU and about 5 ms of the phone's. 100,000 sessions of
30 s need 3,300. The slow run, with 3,400 offered, had acked 127,000 of 160,000 uploads after 81 s, and its largest worker
was sampled at up to 687 MiB. It was stopped after 115 s. The machine was nearly idle for the last 25 s of that, and no
further version was published. [simulator.md](simulator.md#an-idle-period-under-overload) reproduces such a period at a smaller
scale: delayed sessions were still in their training.

At 2,048 rows a session still costs about 10 ms, because an upload shrinks only from 166 KB to 142 KB. The profile was
flat: no symbol had 4%. With 5 to 20 ratings and shared connections, the machine just carries the rate, and that scenario
is the committed one. No server change was needed for it. A run with spare CPU, which needs a second machine for the
phones, has not been made.

## Memory and disk by round, in 0.2.0

Memory and disk level off. The leader's primary in the two runs:

| Round | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| Resident MB | 140 | 187 | 221 | 204 | 235 | 216 | 256 | 242 | 254 | 202 |
| Disk MB | 71 | 147 | 290 | 293 | 293 | 294 | 294 | 294 | 294 | 293 |

| Round | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 |
|---|---|---|---|---|---|---|---|---|
| Resident MB | 244 | 327 | 367 | 412 | 526 | 458 | 454 | 475 |
| Disk MB | 138 | 301 | 301 | 320 | 320 | 338 | 337 | 337 |

In the 1,000 rounds, no sample of another coordinator exceeded 284 MB of memory.

## 100,000 slow phones, in 0.2.0

[`scenarios/long/slow-phones.toml`](../scenarios/long/slow-phones.toml) starts 3,400 sessions a second on 8 workers of
each operator. A phone sends 142 KB at 1 Mbit/s and waits 29 s between its fetch and its upload. The fast phones are the
same scenario with 4 rounds, and without `training_seconds` and `uplink_kbit_per_second`. Both runs passed every check.

```sh
duet simulate scenarios/long/slow-phones.toml --output-dir results --data-dir /dev/shm/duet
```

| | Slow phones | Fast phones |
|---|---|---|
| Most sessions between their fetch and their ack | **103,862** | 6,744 |
| Peak memory of the largest worker | **633 MiB** | 565 MiB |
| Uploads a second, from the first seal to the fifth or fourth | 2,810 | 3,480 |
| Updates for each second of the servers' CPU | 123 | 149 |
| Upload p99, sending included | 4.2 s | 2.7 s |
| Fetch p99, from the scheduled arrival | 10.7 s | 3.6 s |
| Refused upload attempts | 73 of 200,073 | 0 of 80,000 |

The workers of these runs kept nothing for a phone between its fetch and its upload. A worker of 0.3.0 or later also
[caches each fetch's tree](../docs/reference/protocol.md#omitting-the-shared-levels), in at most 512 MiB, and a phone whose tree was dropped sends it again. The test has these limits:

- The phones and the servers together saturate the machine, which is why the catalog has only 2,048 rows and a phone 5
  to 20 ratings. The slow phones' fetches fell up to 12 s behind their arrivals, and rounds filled at 2,600 to 4,300
  uploads a second.
- The phones share idle connections. Real phones that keep theirs open need 7 leader workers for each 100,000, at 16,384
  connections a worker, and 34 KB for each connection ([journal/transport.md](transport.md)).
