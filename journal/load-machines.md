# The load machines

The problem: 171 one-core machines must offer 35,000 sessions a second, each on a new TLS connection. That allows 4.9 ms a session, including
the machine's network overlay, and a session took 4.9 ms without it. The records of one run, 2,000,000 sessions, would also have taken over 200 MB.

All times here are the user and system time of `duet load` on one hyperthread of an AMD EPYC with AVX-512, over loopback, with Gaussian updates and 10% one-sided uploads.
The machine's load average was 100 to 250, so the runs differ widely.

## CPU time

About half of a session was the generation of ratings, values and keys.

| Option | Verdict |
|---|---|
| Reuse a pool of keys | Rejected. Rounds would repeat their sums, so the servers would predict every row's width better than they can in reality. |
| Skip the SDK's verification, or share connections | Rejected. The load would no longer check the answers, or would hide the handshakes from the servers. |
| Seal whole requests in advance | Not built. An upload names the version of its fetch, and sealing needs the running cluster's keys. |
| Generate each session's keys in advance, and use them once | Chosen, as `--pregenerate`. 4,500 sessions took 1.13 GB, so a machine with 4 GiB holds its whole share of a run. |

Keys belong to a phone's rows, and which phones return depends on the run. So only new phones get keys in advance, and while keys remain only 2% of the
sessions run on returning phones.

The remainder was Curve25519 at about 30%, the kernel at 17%, single BLAKE3 blocks for the fetched rows' paths at 9.5%, and copying at 5%. Two changes to
the SDK followed. It hashes the paths of all rows one level at a time, in vector lanes. And it remembers the last 16 verified headers, which saves up to four
signature checks a session when many phones share a process. They were timed only together, in a build that also joins the writes of a connection.

| Rows | Keys in advance | The SDK's changes | Run 1, ms | Run 2, ms | Run 3, ms |
|---|---|---|---|---|---|
| 200,000 | No | No | 4.89 | 4.71 | 4.30 |
| 200,000 | No | Yes | 4.36 | 4.15 | 3.08 |
| 200,000 | Yes | No | 3.22 | 3.14 | 2.29 |
| 200,000 | Yes | Yes | 1.98 | 2.42 | 1.91 |
| 2,000,000 | No | Yes | 4.23 | 5.40 | 4.71 |
| 2,000,000 | Yes | Yes | 2.67 | 2.78 | 2.32 |

The runs alternated, with 2,000 acked uploads each. The first guess was that keys in advance would halve the time by themselves. They saved 33% to 47%.

## The size of a record

| Option | Bytes a session | Verdict |
|---|---|---|
| Every event whole | 108 with small values, measured | Too large. Most of it is the fingerprint. |
| Each load machine checks its own acks against the lists | Almost none | Every machine would download every list, and the last round is not published when the load ends. |
| One count and one sum of IDs for each round | About 12, estimated | A failure would not say which upload is missing. |
| One sum of fingerprints for each round, 64 bits of each ID, and times in milliseconds, as compressed columns | 18.4, measured | Chosen. Every ack and every fetch is still checked by itself. |

A run of 2,000,000 sessions then takes about 35 MiB.

## The check

At 2,000,000 rows a model is 544 MB, and the check downloaded each version from both operators. Both operators' records hold the model's hash, and are compared,
so the helper's rows prove only that it still has them. The check now takes only the last model from the helper, which nearly halves its downloads.

## `duet load` and `duet check` in 0.5.0

**Keys in advance.** With `--pregenerate N`, a machine generates the keys of its first N phones before the start, and the cluster need not be up
yet. That saves about 2 ms of each session's CPU time during the run, and takes 0.25 MB of memory for each session. It requires an `updates.source` other than
`"rule"`. Every key is still used once, and is sealed, signed and sent by the SDK on a new connection. While such keys remain, 2% of the sessions run on
returning phones instead of half, and `fetch_ms` does not include key generation.

**The end of a run.** A single shard stops as `duet simulate` does. Several shards each upload as fast as they can until their
acks name the *extra round*, the one after the last full round. Each adds at least its part of `extra_uploads` or of the
[minimum size](../docs/reference/configuration.md#the-minimum-size-of-a-round) after rounds of `phones_per_round` to that round, and at most its part of `phones_per_round`, so the round can always be sealed. A shard
therefore has at most its part of a round in the upload phase, and the wait for that limit is in no latency figure. Sessions
that have not uploaded by the end are dropped, so the last full round is published on a cluster that is becoming idle.

**Consecutive runs.** `duet check` seals the extra round. To start another run before the check, run
`duet seal --config leader/duet.toml`, and give the round that it prints as `--first-round`. Two runs that share a round
both fail their checks. With too low a `--first-round`, several shards run fewer rounds than the scenario has.

**The check.** `duet check` makes the P1 and P3 checks and the first three P2 checks on the rounds from the first to the last
that acks or lists an upload of the run. It reads all later lists to find that last round, so an upload that is applied again
later is found. It downloads every list and record from both operators, every model from the leader, and the last model from the helper.
Only the times in its report depend on the machines' wall clocks.

**The load on the servers.** All shards together ask the leader's workers for the latest version 50 times a second. Only
one-sided uploads need the coordinators: one status query from each shard before it starts, and then one in 2 s from all shards
together. A shard uses the up to 32 workers that service discovery last listed.
