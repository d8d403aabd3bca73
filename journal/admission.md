# Admission at a worker

## The problem

Version 0.2.2 read a body into its budget of 256 MiB, and looked at the token afterwards, in the batch. With 2,600 connections to each leader worker, each
of which sent 50 KB without a token and then a byte every 3 s, 50 sessions that otherwise take 0.4 s were not complete after 20 s: every fetch was refused as overloaded.
With the changes below, the same 50 sessions took 0.9 s under the flood and 0.6 s without (a development build on a busy machine).

## The token

The check is split, not repeated. The issuer's signature is verified from the head, on the I/O thread.
The comparison with the request's device key needs the body, and stays in the batch. This alone ends the flood above, because those
connections no longer reserve anything.

A valid token could still fill the budget, so a device has at most four requests at a worker. One would not do: a phone whose connection
broke has a request that waits 10 s for its timeout. Because only authenticated requests reserve memory, each now reserves its whole length at once. That
removed the growing buffer, its second copy, and the case of a request that ran out of memory halfway.

## Addresses

| Option | Result |
|---|---|
| A fixed limit for each address | Any figure that restrains one client also breaks a carrier's NAT, a load balancer and the simulator. A list of exempt addresses would be a setting that is wrong by default. |
| Memory: abort the oldest body when the budget is full | Honest phones need 15 s for an upload. Under overload they would abort each other, and none would finish. |
| Memory: an address may hold 7 times what is free (chosen) | Needs no state but a counter. A lone address gets 7/8 of the budget, against the 3/4 at which 0.2.2 stopped admitting. |
| Connections: wait in the listen queue, as 0.2.2 did | An idle connection held its slot for 60 s, so 273 new connections a second shut everyone out. |
| Connections: close an unauthenticated one from the address that has the most (chosen) | Behind one address it becomes oldest first. A grace period of 3 s keeps a burst of honest phones from evicting each other's handshakes, and bounds the evictions at a third of the limit each second. |

Phones get half of the descriptors. A fixed reserve would be too large at a limit of 1,024 and too small with a thousand workers.

Not bounded: unauthenticated handshakes on the port for nodes, which is meant to be closed to phones, and the rate of TLS handshakes and token checks.

## Unknown HPKE key IDs

The primary derives a key for any ID, so each invented ID cost a call, and 64 of them emptied the cache. Refusing IDs that the ledger does not
know is impossible, since it keeps only the current one and outboxes name earlier ones. So lookups are limited for each device and in
all, with the current key and stored uploads exempt. Someone with 32 valid tokens can still delay uploads under an earlier key at a worker that has not cached it.

## Refusing before the body

0.2.2 read a refused body to its end before answering, because closing a socket with unread data resets it, and a phone cannot tell a reset
from a lost ack. Now the response leaves first and the transport discards the rest behind it. That serves both a client that stops sending when it sees
the response and one that reads only after it has sent everything. A request with `Expect: 100-continue` is not drained, since reading its body is what asks for it.

## Page faults

Bodies are read into pooled buffers. Page faults for each session on the two leader workers, in three pairs of concurrent runs of 4,000 sessions at 1,000 rows, after a warm-up:

| Variant | Lowest | Highest |
|---|---|---|
| A new buffer for each body | 117 | 132 |
| Pooled buffers | 109 | 113 |
| Pooled, with `MIMALLOC_PURGE_DELAY=10000` (one run) | 45 | 45 |
| Pooled, with purging off (one run) | 13 | 13 |

I expected more from the pool. Most of the faults come from other buffers, whose pages the allocator returns to the kernel between uses.

## The log, signals and memory

With the reader of a 0.2.2 worker's log stopped, the first log line blocked an I/O thread, `/readyz` stopped answering and no session completed. Lines now pass
through a bounded queue. `tracing-appender` has one, but its guard prints to standard output when the queue is full at exit, which blocks on the same pipe.
A node that fails must also exit while its log is blocked, or nothing restarts it, so a timer ends the process.

`sysinfo` reads a process's own cgroup only in versions that need Rust 1.95. Earlier ones read the root of the hierarchy, which is right in a container and misses systemd's
`MemoryMax`. So `procfs-core` parses the process's cgroups and mounts, and the worker reads the limit in each ancestor.
