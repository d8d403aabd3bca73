# Copies, system calls and packets

## The problem

With narrow kernels, the workers' I/O threads took more time at 200,000 rows than the first pass and the scans together. On one-core cloud
machines, a worker that faces phones spent about 4.5 ms a session on the packets and wake-ups of the phone's connection alone.

## Method

All figures are from a Zen 5 virtual machine that builds kept at a load average of 100 to 400, so the same binary varied by 30%. The cluster had 4 virtual CPUs,
2 one-thread workers for each operator, 200,000 rows, 1,200 to 3,000 phones a round, and a new HTTP/2 connection for each session. Every check passed. Times are `perf`
samples of all workers, divided by the sessions. Counts of calls and packets depend much less on the load, so they separate the changes better.

## The floor

A session moves about 1.5 MB through the workers' sockets, counting both ends, and writes 0.8 MB. The unit costs below are the best times of a microbenchmark,
except for copies and BLAKE3, which assume 10 and 5 GB/s.

| Work | Unit cost, µs | Floor of a session, µs | Measured at the end, µs |
|---|---|---|---|
| 8 Ed25519 checks, 6 HPKE openings and a TLS handshake | 44; 62; about 90 | 810 | 920 |
| AES-GCM on 1.5 MB | 118 | 180 | 260 |
| BLAKE3 on 2 MB | 200 | 400 | 490 |
| Sockets, one copy of 1.5 MB | 100 | 150 | 650 |
| Files on tmpfs, one copy of 1.2 MB | 100 | 120 | 660 |
| Copies in user space | | 0 | 420 |
| Tasks, allocation, HTTP, TLS records and all else in the I/O threads' user time | | | 1,220 |

The last row is a flat profile, whose largest entry is the allocator at 0.2 ms.

## Kept

### Frames in place of gRPC

A large message was copied into tonic's buffer, and at its receiver into h2's, into tonic's and into its `Payload`. A call took several tasks and writes.
`framing.rs` has none of those copies: Borsh is still the encoding, but a `Payload` recognizes the transport's reader and writer and shares their memory. It needs no
flow control, because the receiver always reads whole messages. Using h2 without tonic would have kept one of the copies and the tasks, and was not built.

| | gRPC | Frames |
|---|---|---|
| Socket writes between nodes, by the workers, for each session | 24.6 | 9.0 |
| `memmove` in the I/O threads, µs a session | 630 | 329 |
| h2, hyper and tonic, µs a session | 441 | 153 |
| `rpc_cost`, 100 bytes, µs | 55, 44, 45 | 34, 24, 52 |
| `rpc_cost`, 0.2 MB, ms for each MB | 1.58, 0.81, 1.13 | 0.95, 0.82, 1.44 |
| `rpc_cost`, 2 MB, ms for each MB | 1.97, 1.36, 1.99 | 0.68, 0.93, 0.76 |
| `rpc_cost`, 12 MB, ms for each MB | 2.75, 2.50, 2.19 | 1.49, 0.85, 0.80 |
| Cores of the leader's primary, 400 workers, 20,000 uploads a second | 0.65, 0.54, 0.53 | 0.49, 0.46, 0.46 |

Cells with three figures list alternating runs. `rpc_cost` measures elapsed time, and only in the second pair did both runs have their core to themselves. Its gRPC
version sent a `Vec`, which decodes more slowly than a `Payload`. The cluster's second binary also had uploads that omit 48 KB on the phone's link.

### The phone's connection

rustls reads 4 KiB at a time, and h2 flushes each frame of 16 KiB. The table counts a worker's system calls and the packets of both directions for one session, over
loopback with an MTU of 60,000. The packets exclude pings, which take three each.

| After this change | Reads | Writes | Packets | Packets that the worker sends |
|---|---|---|---|---|
| None | 36.9 | 18.1 | 65 | 29 |
| Reading ahead into one buffer for each thread | 8.9 | 15.3 | | |
| Joining the writes of one poll, at both ends | 9.2 | 8.4 | 38 | 17 |
| Handlers in the connection's task, no window update, delayed TCP acks, and a reset in place of two FINs | | | 26 | 12 |

Under load a session also had 5 to 6 pings, at two a second. A phone now pings that often only once a pong has been late, and otherwise every 1.5 s. A dead
connection is still detected after 4.5 s, but a worker that hardly runs is noticed up to 1 s later. The checks on emulated mobile links pass unchanged.

On loopback, all this lowered `writev` only from 0.51 to 0.42 ms a session, which is near the noise. It is meant for networks on which each packet is expensive.

### The coordinators

These are three alternating runs of `duet bench-ledger`. The first row has 400 workers and 20,000 uploads a second, and the others 4 workers and 2,000.

| Change | Measure | Without | With |
|---|---|---|---|
| The leader's primary executes a block under the read lock, before it logs it | Submission to ack, p99, ms | 122, 126, 89 | 96, 93, 1,063 |
| At least 20 ms between blocks | Cores of the leader's primary | 0.77, 0.70, 0.52 | 0.40, 0.25, 0.26 |
| | Cores of the followers | 0.40, 0.37, 0.27 | 0.16, 0.11, 0.12 |
| | Submission to ack, p50, ms | 5, 6, 7 | 18, 17, 18 |

The first shows no clear gain, and the stall in its third run was not traced. It stays because verifying receipts no longer blocks the primary's readers.

A gateway now queues its own calls directly. Its call to itself, which [timed out once](scaling.md), no longer depends on a connection or on the state of a link.
That timeout was not reproduced. An I/O thread also yields after each 256 KiB of a large message, so control connections are served in between.

## Dropped

| Change | Result |
|---|---|
| `SCHED_BATCH`, so that a waking I/O thread does not preempt a kernel | 13.9 ms a session against 13.3, in one run |
| Huge pages for both heaps | 13.6 ms against 13.5, in one run |
| glibc for blocks from 4 KB, in the hope that it reuses TLS records while they are in the cache | The allocator's time in the I/O threads rose from 227 to 352 µs. |
| AWS-LC for the servers | The two X25519 steps of an HPKE opening take 29 µs against 62, and AES-GCM 1.07 µs for 16 KiB against 1.94. That would be about 3% of a session. Cargo would also link it into the SDK in a workspace build. |

Three more were estimated and not built: keeping opened shares for the further pass (1.3%), rustls's unbuffered interface (under 1%), and caching verified tokens (0.4%).
Each operator still hashes an upload five times: for its ID, in each copy of its segment, and both again in the further pass.

## The result

These are three alternating pairs on ext4, with [recycled files](file-recycling.md). The second binary also has other changes to keys and publication, so only the I/O threads are
compared. Dividing by the first pass removes most of the machine's noise.

| | Before | After |
|---|---|---|
| I/O threads, ms a session | 6.5, 5.1, 6.2 | 4.1, 5.2, 4.5 |
| The same, over the time of the first pass | 2.29, 2.17, 2.31 | 1.63, 1.63, 1.60 |
| All server CPU, ms a session | 14.9, 11.5, 14.4 | 10.9, 13.9, 12.0 |
