# The phone SDK: timeouts, state and CPU

## Telling a dead worker from a slow one

A paused or unreachable worker must cost a phone only seconds. But an upload takes 15 s at 100 kbit/s, and a fetch on a
loaded worker can be silent for several seconds, so no single timeout serves. This section is about the design up to 0.2.2, which
[phone-transport.md](phone-transport.md) replaces.

| Option | Result |
|---|---|
| One timeout for the request | Not built. It must exceed 15 s. |
| Hedging: resend to a second worker after a delay | Not built. It doubles the bytes on exactly the slow links, and the load on exactly the busy clusters. It is used for the small public reads. |
| HTTP/2 pings | Not built. A ping waits behind the body in the same stream of bytes, so its timeout must also exceed 15 s. |
| A second TLS handshake with the silent worker | Chosen. The kernel of a paused process completes TCP but not TLS. Phones that share a `Connection` share one probe, and any response from the worker replaces it. |

The probe shares the uplink's queue with the body. So the socket keeps few unsent bytes (`TCP_NOTSENT_LOWAT`), which
makes a completed write a sign of progress, and the probe's timeout grows by the time that the body has taken so far.

The `train` example ran against 200,000 rows through a `tc tbf` link of 100 kbit/s between two network namespaces, once
for each cell. The first version abandoned an attempt if the probe failed and the last progress was 1.5 s old. That was
wrong: a 32 KiB buffer takes 2.6 s to drain, so the body was often still moving. The second abandons it only if
nothing moved during the whole probe.

| Queue of the link | First version | Second version |
|---|---|---|
| 16 KiB | 26 s, 313 KB sent | 27 s, 323 KB |
| 64 KiB (5 s) | 40 s, 487 KB | 26 s, 310 KB |
| 256 KiB (21 s) | 43 s, 490 KB | 57 s, 668 KB |

About 310 KB is a run without a repeat. A queue that holds the whole upload still causes repeats, most likely because the
last write completes long before the last byte arrives. Reading the kernel's count of unacknowledged bytes would show
that progress, but needs `unsafe` code for each platform. An app on such a link can raise `connect_timeout`.

## State only in the storage

A copy of the state in memory can disagree with the disk after a failed write or a cancelled future. The phone therefore
keeps none: each step loads, changes and stores the state under one lock, on a blocking thread that finishes even if the
caller is cancelled. The cost is a few reads of at most 200 KB in a session.

## The wait before training again

Putting the awaited version into the fetch's header would have needed no extra request. But a recommendation would then
either wait for a round too, or differ from a training fetch. The phone polls the public latest version instead, and
every fetch names the highest version seen.

## CPU

The first measurement was 11.5 to 13.2 ms a session at 2,000,000 rows, of which key generation is under 2 ms. The profile
showed about 30% in P-384: it is the default of both rustls's ring provider and rcgen, where we had assumed X25519 and
P-256. Kernel time was another 43%, and the state directory was synced on every load. With X25519, P-256 and a sync
only after a rename, the same command gave 8.3 to 12.3 ms, and 8.2 to 8.3 ms on tmpfs. The load average was 30 to 300 on 32
cores throughout, which hid the gain of each change by itself. The remaining profile is flat.

## A deployment ID that changed in transit

The ID hashes the `f64` rating mean. serde_json's default parser can be one bit off, so a deployment read from JSON had
another ID than the one written, for example with a mean of 3.7649424428093052. Round numbers in every earlier test hid
this. The `float_roundtrip` feature fixes it.

## Diagnoses, state and expiry in 0.5.0

The four diagnoses end a call without waiting for `retry.timeout`, once every worker that service discovery tried has failed in
the same way twice. A worker that cannot be reached counts only if the deployment file lists it. A portal that only drops or resets connections looks like an outage, and gives `Unavailable`.

If a worker answers with an error code that the SDK does not know, the phone acts on the problem's `outcome`. It drops a
`rejected` upload, and retries any other.

| Contents | Written |
|---|---|
| the device's private key | at the first open |
| the highest version seen, of the model and of the index | before the rows of a fetch are returned |
| the outbox: one sealed upload | before its first attempt, once the phone has evaluated both shares and found its rows. A memory error fails the call with `Unavailable`. |
| the phone's training history for each rated row and cover row | in the write that fills the outbox |
| up to 4 uploads that await a [signed expiry](../docs/reference/sdk.md#an-upload-without-an-ack) | when one leaves the outbox without an ack |
| the worker at which the next session starts | with the ack, or after a deferral |
| the count of bytes that sessions have sent in this round | when a call fails, or the phone is closed after a cancelled one |
| the same count for `recommend` | before its first fetch, and after its last |

A second file, `sent-count`, holds the sessions' count until `state` has it. Each attempt of a session adds its whole body there once it has
a connection, and corrects the count afterwards. The file has 64 bytes and is overwritten in place without a sync, so it outlasts a kill but may not outlast a power loss.
A damaged file is ignored. An app's own `Storage` keeps this value only if it implements `load_sent_count` and `store_sent_count`.
A phone that can write neither value sends nothing, and fails with `Storage`.

A third file, `cache`, holds the [home screen](../docs/reference/sdk.md#the-home-screen)'s tracks. A damaged one counts as absent. An app's own `Storage` keeps it only if it implements `load_cache` and `store_cache`.

| The upload | The phone |
|---|---|
| Has expired, by `max_staleness` or a co-signed change | Gets the signature in the same call, once the last round that could hold the upload is published. `run_session` then trains again if the upload was from an earlier call, and `flush_outbox` fails with `Rejected`. |
| Is rejected for another cause, such as the range check | Continues its sessions, and asks at the start of each. The signature exists `max_staleness` rounds later. |
| May be in a list that is past its retention | Keeps it in the history. |
| Is past `max_staleness`, and its outcome has been unavailable for a day | Empties the outbox, fails with `Rejected`, and asks at the start of each session. |
| Was sealed by an earlier release | Does not send it, but asks for its outcome. After an expiry of an upload of 0.3.0 or 0.4.0, it sends again only the rows that were new in that session, because those releases kept no earlier history. |
