# Broken links between workers

## The problem

A reduce reads every accumulator. Up to 0.2.1 a broken link had two remedies: the shard moved to another owner, or two reports
excluded a worker ([gateways.md](gateways.md#exclusion)). If every worker had one broken link, to different workers, neither applied
and nothing was published. Phones also kept choosing a leader worker with no link to the helper: 13 acks a second in place of 65.

## Options

| Option | Why not, or result |
|---|---|
| Exclude on one report | An isolated worker would exclude the healthy ones. |
| A general proxy for any call | It needs a new wrapper for each method, and only a sum has no second source. Not built. |
| Try a third worker after each failed read | After a worker's death every owner would repeat its whole group's reads. Not built. |
| **Remember broken links, and choose the route first** | Any worker can already execute `SumAccumulators`, so a detour needs no new call, and a healthy reduce is unchanged. |
| Phones avoid a worker that refuses | In a general outage they would all fall back to the profile's few endpoints. Not built. |
| **A worker without a link to the other operator goes on standby** | It leaves service discovery and owns no shards, but keeps its accumulator. |

The feared deadlock between read budgets does not arise if only the last hop takes a permit and a detour takes no second detour.

## Steps

An independent checker cut links with nftables for 75 s, at about 40 uploads a second. Cells are the acks a second in the second half
of the cut, from one run each.

| Cut | Detours for sums (`7ee8973`) | No call over a broken link, no exclusion with a detour, standby for up to 3 in 4 (`1a39aea`) | Sampled probes (`cf12d50`) |
|---|---|---|---|
| A one-way ring of 3 workers | 3.0 | 42 | not in that run |
| A ring in both operators, 6 workers | 0 | 42 | 44 |
| The same, 14 workers | 2.2 | 33 | 41 |
| The same, 33 workers | 0.2 | 0.2 | 32 |
| 4 of 6 leader workers from the helper's | 0.3 | 41 | not in that run |

The three changes of the middle column went in together. The first row has one reporter for each worker, so its gain is the first
change's alone, and the last row's is mostly the third's.

## Wrong guesses

- **That the reduce was the only victim.** The spread of each version also tried the broken link first, for 4 to 6 s, and fetches
  waited for it. `call_worker` now fails at once on a broken link.
- **That exclusion was harmless beside detours.** A two-way ring gives every worker two reporters. The leader excluded 3 of 6 and the
  helper 2, which took all four copies of a segment, and nothing was published for 146 s. A worker now asks its neighbors
  with `CheckLink`, and reports only a target that none of them reaches.
- **That a link need only be found once.** Relays change with the plan, so 33 workers found a few of their 132 broken directions in
  each round, at 15 s a time. Probing every link always would cost a large healthy cluster about 1.5% of each core, on paper. So
  the sample starts with the first broken link, or the first `CheckLink` from a neighbor.
- **That a new event was a compatible change once the coordinators were upgraded.** Gateways decode reports too. The worker names
  itself in `Unreachable` instead, which older primaries ignore.
- **That an excluded worker was out of the phones' way.** It still served its last directory, and in one run phones called the
  excluded half for 55 s. It now refuses service discovery.

## Left

- The first round after a cut waits 10 to 35 s, mostly for the keep-alive and connection timeouts.
- If both operators are split, exclusion can still take every copy of a segment: 146 s without a version, 46 s of it after the repair.
  Readmitting a worker for its blobs would restart the stall that excluded it.
- If only the two primaries cannot connect, neither steps down, and uploads are refused until the repair.
- Workers of 0.2.1 take no detours, so a half-upgraded cluster with a broken link in each operator fell from 37 acks a second to 2.
- `duet status` shows a worker on standby as active.

## The rules in 0.5.0

Calls to a replica or a helper worker are hedged (`worker/network/calls.rs`): after four times the usual latency, kept between
400 ms and 4 s, the same request goes to another worker. If the last such call was slow too, it first waits twice as long as that took.
Each worker uses 8 neighbors in each operator, and prefers
other zones for copies.

A caller names a worker, and `worker/network/` chooses the route. It checks a link when a call has failed or has had no answer for
750 ms. Every second it also checks the links to two workers of its own operator and to one of the other, and to up to 8 of each once it has found a broken one or a worker is cordoned for its links.
A neighbor in the other operator without a route is replaced by one of 32 further workers that answers.

| Step of a check | If it succeeds |
|---|---|
| A ping on the connection that carries blobs and sums | The link works. |
| A small and a padded ping on the control connection | The link works, and is only congested. |
| A ping to the IP address that the target has reported, if its address is a name | Calls use that address until the name resolves to it. |
| A ping through each of three neighbors, and through a worker of the caller's zone | Calls go through that neighbor as a **proxy**. |
| Without a third worker, or to read from a worker that is cordoned as `unreachable`, a ping through each coordinator of the same operator | That coordinator is the proxy, with at most 256 MiB of messages. The target authorizes the calls as a worker's, so a coordinator's certificate can read its own operator's files. |
| None of these | Calls fail at once. |

Each step starts when the one before has taken four times the usual time of a ping, kept between 400 ms and 4 s. Calls in progress are
repeated by the new route, and the first ping goes on until the link is repaired. A worker keeps at most 256 connections to other nodes.
Every connection is pinged after 2 s of silence. After 4 s, new calls open a new connection.

A link with a wrong MTU drops only large packets. So the other pings are padded to 9,216 bytes too, except for the periodic one on an unused link, and the padded
ping on the control connection may take five times as long as a step. Raft pads the heartbeats to a member that has confirmed no entries for 500 ms.

Two processes cannot share an address. Before it registers, a worker pings its own address, and waits if another process answers.
The primary also refuses a second process while the first is connected and not cordoned.
