# Transport between nodes

## The problem

Every upload crosses the network several times, in messages of 0.2 to 12 MB, on the same machines that carry Raft
heartbeats and acks. So the transport needs a low CPU cost per byte, must keep small messages out of the queue behind
large ones, and must tell a caller whether a failed request can have run: only a request that certainly did not run
may be reported to a phone as refused.

## Decisions

**gRPC framing from tonic, connections from hyper, messages in borsh.** The messages are Rust types with a canonical
borsh encoding already, so protobuf would add a second schema and a build step. The pool drives hyper's HTTP/2
connections itself, because `try_send_request` returns a request that never left the process, which is what separates
`NotSent` from `NoAnswer`. The server reports "refused before the handler" and "the handler failed" with two status
codes that tonic never produces. Frames of Duet's own have since replaced gRPC, for the reasons in [io-cost.md](io-cost.md).

**Two connections for each peer.** HTTP/2 interleaves streams, but a small frame still waits behind the megabytes in the
socket's buffer. Bulk methods therefore have their own TCP connection.

**Roles are DNS names in the certificate.** rustls then checks a server's role with its ordinary name check, and no
certificate depends on an address. A caller's side is decided by verifying its chain against the own authority, never
by the issuer's name. Extra hosts under `.duet.internal` are refused, since they would grant a second role.

**Parallel connection attempts.** With one shared attempt, a handshake whose packets were dropped blocks the address
until it times out, even after the network has healed. A short timeout would fail on an overloaded server instead. So
an attempt has 6 s, another starts each second while calls wait, and the first to succeed is kept.

**No session tickets.** They would skip the certificate check between nodes, and link one phone's connections.

**ring.** It builds with a C compiler alone. rustls 0.23.48 deprecated its ring provider because it has no post-quantum
key exchange. That is a real limit: recorded traffic is protected by X25519 only. Another provider is a change to
`build_provider` in `tls.rs`.

## CPU for each byte

`cargo run --release -p duet-transport --example rpc_cost` runs both ends on one thread over loopback. The table gives
ms for each MB, sending and receiving together: the median and range of 5 alternating runs of 0.5 s, on a 32-core
virtual machine with a load average of about 30.

| Allocator | HTTP/2 frame | Read buffer, TLS write limit | 0.2 MB | 2 MB | 12 MB |
|---|---|---|---|---|---|
| glibc | 16 KiB | 1 KiB, 64 KiB (about the defaults) | 2.4 (2.1-3.0) | 3.4 (3.0-4.1) | 3.4 (3.0-4.1) |
| glibc | 256 KiB | 128 KiB | 2.2 (1.9-2.6) | 2.9 (2.4-3.2) | 1.9 (1.5-4.0) |
| mimalloc | 16 KiB | 1 KiB, 64 KiB | 1.5 (1.2-1.6) | 1.5 (1.2-2.2) | 1.9 (1.7-2.8) |
| mimalloc | 16 KiB | 128 KiB | 1.5 (1.2-1.5) | 1.7 (1.1-2.0) | 1.9 (1.5-2.4) |
| mimalloc | 256 KiB | 1 KiB, 64 KiB | 1.0 (0.9-1.3) | 1.3 (0.8-1.7) | 1.9 (1.4-2.8) |
| mimalloc | 64 KiB | 128 KiB | 1.1 (1.0-1.3) | 1.9 (1.2-2.0) | 2.5 (1.5-2.8) |
| mimalloc | 256 KiB | 128 KiB | 1.1 (0.8-1.2) | 1.2 (1.0-1.5) | 1.7 (1.2-2.6) |
| **mimalloc** | **256 KiB** | **256 KiB** | 0.8 (0.8-1.2) | 1.1 (0.7-1.5) | 1.6 (1.2-2.5) |
| mimalloc | 1 MiB | 128 KiB | 1.0 (0.9-1.2) | 1.2 (0.9-1.4) | 1.8 (1.6-2.4) |

A call of 100 bytes took 44 to 48 µs in every row.

- The first guess was that system calls dominate, since rustls reads at most one record at a time. That was wrong:
  socket buffers alone changed nothing measurable. They stay because system calls cost more in sandboxed machines,
  which was not measured.
- The allocator matters most. A profile with glibc showed page faults and their bookkeeping, as large as
  `memmove` (17%) and AES-GCM (16%): glibc returns each freed message buffer to the kernel. Raising its trim and mmap
  thresholds also helped. The choice of allocator belongs to the binary, not to this crate.
- Large frames gain about 30% at 0.2 MB, and nothing beyond 256 KiB.
- Two copies remain that a private framing could remove: into tonic's send buffer, and into its receive buffer. With
  all copies at 17% of the profile, that was not built.

## Memory for each phone

8,000 HTTP/1.1 connections to `serve_https`, with a handler that discards the body, measured as resident memory with
mimalloc (one run each; kernel socket buffers are not included):

| HTTP and TLS buffer limit | After the handshake | Halfway through a 184 KB body |
|---|---|---|
| 32 KiB | 34 KB | 103 KB |
| **16 KiB** | 34 KB | 61 KB |

With a limit of 40 file descriptors and 100 connections, the server kept running, and served curl on HTTP/1.1 and HTTP/2
once they had closed.

## Names that move, and certificates that expire

Each connection attempt already resolved its name again. Two faults remained with stale DNS records. The addresses of a name were
tried in turn, so one that dropped packets hid the others; they are now tried at once. And an old IP address can belong to another
node of the same role, whose certificate is just as good. That connection never fails, and a worker could even store its second copy
on itself.

| Option | Verdict |
|---|---|
| The server refuses calls that were dialed to another address | Chosen for workers. A coordinator's old and new name are both valid while its address is being changed, and Raft checks its own IDs. |
| Resolve again after a failed call | The wrong coordinator answers "not the primary", which is no failure. |
| Resolve every connection's name for ever | About 100,000 connections among 1,000 workers would each ask every few seconds. |
| Resolve again every 3 s for a connection's first 90 s | Chosen. Only a connection that was opened during the staleness can be wrong. |

In TLS 1.3 the server refuses a client's certificate after the client has finished its handshake, so the alert surfaced as a call
with no answer. A new connection now waits for the server's first bytes, which costs one round trip, and both ends record the cause.
