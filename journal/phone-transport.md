# The phone's connection

At 64 kbit/s with a 300 ms round trip, 17 of 19 sessions of 0.2.2 failed, after about 1 MB and 50 connections. Its probe was a second TLS
handshake, which queued behind the phone's own upload ([phone-sdk.md](phone-sdk.md)). A call during a pause sent 5.4 MB.
[docs/reference/phone-network.md](../docs/reference/phone-network.md) has the figures of the design below. The options that were not built were not measured, and the
chosen parts were measured only together.

## Progress

| Option | Result |
|---|---|
| Pings alone | Not built. A ping waits behind the whole upload in a deep queue, 24 s here, and h2 allows one ping at a time. |
| The kernel's count of unacknowledged bytes | Not built. It needs unsafe code for each platform, and a proxy acknowledges everything at once. |
| A timeout from the measured rate | Not built. A shaper's burst makes the first estimate far too high. |
| The worker repeats `100 Continue` as the body arrives | Chosen. It travels on the free downlink, and means that bytes have reached the worker. |

Pings cover the time after the body, and measure the queue. A lost packet silences the connection for about one queueing delay, so the limit on
silence grows with it. hyper sends no informational response over HTTP/2, so both sides use h2 directly.

## Admission

A plain `Expect: 100-continue` costs two more round trips a session. Sending TCP's initial window ahead hides them, but a phone has only 47 KB to
spare below 300 KB. So only the first request after a success sends those 12 KiB.

Only the ledger knows that a device is busy, and asking it before every body would double the calls to the primary. The first refusal therefore
costs the upload. It names the open round, the phone sends that back, and any worker can then refuse by itself.

## One connection

Service discovery went to an endpoint of the deployment file, and the fetch to another worker. Staying would put all phones on those few endpoints,
so a phone stores a worker, drawn by weight, at which its next session starts. A stale one costs a second.

A worker cannot see whether a phone came through a load balancer. It assumes so if it has no `--url` and the request's host is no worker's URL.
A DNS alias looks the same, and keeps phones on the workers behind it.

## The timeouts in 0.5.0

| Setting | Default | Effect |
|---|---|---|
| `probe_delay` | 1.5 s | A request pings its worker once in this time, or three times once a pong has been late. It ends if no byte arrives for `probe_delay + connect_timeout`, plus three times the longest delay that the link has shown. A paused worker thus costs 4.5 s, and neither a busy worker nor a link of 12 kbit/s is abandoned. The limit is four times as long while no other connection gets an answer either. |
| `response_timeout` | 30 s | The longest time without progress, for a worker that does answer pings. It is twice as long while a ping is unanswered, because TCP may be resending a packet. After a third of it, each pong on an idle link makes the phone ask whether that worker is out of service. |

## Pings and second connections in 0.5.0

The body travels in TLS records of 4,000 bytes. The worker repeats `100 Continue` as they arrive, and the phone pings every 1.5 s, or twice a second once a pong has been late. Any byte from the worker shows that the
connection is alive. The phone gives up after a silence of 4.5 s, plus three times the longest delay that a ping has met on this link.
In the last 1.5 s of that limit it asks another worker for service discovery. Until one answers, the link may be the cause, and the limit is four times as long.
Otherwise it opens a second connection during a request only to ask another worker whether this one is cordoned: if the worker is slow to answer a ping, or answers pings but has not advanced the request for 10 s.
Neither counts if the ping or its pong was queued behind other bytes. Service discovery also asks another worker after a third of `connect_timeout` without a TCP connection, or twice that long after the last packet of the handshakes.

## Bad links, in 0.3.0

`.ci/checks/phones` runs one phone with the SDK's defaults against both operators at 2,000,000 rows, through HAProxy. The link between
two network namespaces moves IP packets, so TCP meets its queue, delay and loss. The bytes are all that the phone's interface sent, with
IP headers and retransmissions. The two requests are 203,434 bytes with their HTTP heads. The figures are from a development build on a shared AMD EPYC machine. The shorter TLS records of 0.4.0 add about 1,200 bytes, and the range check of 0.5.0 about 10,000.

| Case | Runs | Result | Connections | Most bytes | Time |
|---|---|---|---|---|---|
| Fast link, upload delay fixed at 1.5 s | 1 | acked | 1 | 213,000 | 2.7 s |
| The same with a 400 ms round trip | 1 | acked | 1 | 214,000 | 8.0 s |
| Fast link, first address dead | 1 | acked | 1 | 213,000 | 2.4 s |
| Fast link, connection silently dropped during the upload | 1 | acked | 3 | 386,000 | 7.4 s |
| 64 kbit/s up, 300 ms round trip, 0 to 2% loss, a queue of 32 KiB to 1 MiB | 10 | acked | 1 | 222,000 | 32 to 35 s |
| The same with a queue of 16 KiB and 1 to 2% loss | 2 | acked | 1 | 246,000 | 32 to 34 s |
| One call during `duet pause` | 1 | refused | 29 | 110,000 | 120 s |
| One call after a reinstall in the same round | 1 | refused | 1 | 224,000 | 116 s |
| The same if that round is sealed after 20 s | 1 | acked | 1 | 217,000 | 25 s |

A session thus takes about 13 round trips: two handshakes, service discovery, and TCP's slow start for the fetch, its response and the
upload. The query for its [last listing](../docs/reference/protocol.md#earlier-uploads), which is later than these figures, adds one. The check runs three of the slow links, and ends the refused calls after 15 s. A wrong clock, an outdated deployment file and a captive
portal each ended a call with their own error within 1.3 s.
