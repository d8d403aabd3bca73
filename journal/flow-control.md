# Limits that follow the measured throughput

## The problem

33 workers of 4 cores for each operator refused fetches while they were 44% busy, at 3,800 sessions a second. A link of 75 Mbit/s between the operators
showed the opposite: workers started more relays than it carried, and nothing was published.

By Little's law, each fixed count is a limit on throughput times latency. That fleet has about 15 serving workers at the leader, so 8,000 sessions a second are 530 for each.

| Fixed limit of a serving worker | The latency that it allows at 530 a second | What it needs |
|---|---|---|
| 128 uploads before answers are held, and 192 being stored | 0.24 s and 0.36 s | Three round trips, 6 MB to the helper, two syncs and a pass, before any queue |
| 3 batches of 64 fetches, including that hold | 0.36 s | Two round trips, 7 MB and a scan |
| 1,024 queued fetches | 1.9 s | The 3 s of backlog at which fetches are refused |
| 256 MiB of bodies | 1.7 s of sessions | Both queues, and every body that is still arriving |
| An assumed 25 acks a second until more are measured | | It refused most of a burst at a new cluster, with windows of up to a minute. |

One serving and one evaluating worker for each operator, 300 ms apart, have the same product on six cores. They ran 193 sessions a second with a third of the processor time idle,
and refused 4,318 fetches in three rounds.

## Options

| Option | Result |
|---|---|
| Constants for each core | Not built. A longer link outgrows them, and a narrow one needs 8 uploads where a fleet needs 700. |
| Credits from each bottleneck | Not built. A link and a disk's own queue grant none, and the primary would need its own kind. |
| A limit from the latency, as in FAST TCP (chosen) | `limit = n * target / latency + sqrt(n) / 2`, for `n` requests in progress. One rule covers every stage up to the ledger's verdict. |

Fetches and uploads each have such a limit. While uploads queue, answers to fetches leave at the uploads' throughput, divided by the measured share of answers that lead to one.
A scan starts only when the held answers are running out, so the queue forms before it, where batches fill and a refusal costs nothing.

## Results

These ran on six virtual CPUs of a busy Xeon (Emerald Rapids), without link-time optimization. The first version is the one that started at 32 requests and had no probes.

| Load | Fixed limits | This design |
|---|---|---|
| Roles, 300 ms, 100,000 rows, sessions a second | 193 | 344, with the first version |
| The same, alternating twice on an overloaded host | 157 and 153 | 286 and 168. The second run lacked processor time, and both have faster kernels too. |
| Two combined workers, no delay, 200,000 rows, one run each | 335 | 322, with the first version |
| 75 Mbit/s between the operators, which carry 34 acks a second | 17, and no publication, in release 0.4.0 | 29.8, and a round every 15 s, with the first version |
| Five times a capacity of 50, rounds of 400 | | 50.5 acks a second and an upload p99 of 16 s, before scans waited for demand |

The last run missed the goal of 3 s. A publication took 10 s and a round 8 s, so two sealed rounds kept admitted uploads waiting. Holding answers before the second seal was not tried.

## What failed

Most of these were found with a queueing model in virtual time, which is now the test of `admission/window/`.

- **A target of twice the shortest latency** used 17% of a link with a latency of 1.5 s. A minimum is below the usual latency, so the limit hardly grew. Three times gives 100% without probes.
- **A first limit of 32** filled a narrow link before the first sample, which then passed for the base. The seeded simulation had 888 relays for 100 answers. It starts at 4.
- **Taking any latency at the minimum limit for the base** missed a base between one and two targets, and could take other workers' queue for it. Workers now probe together, at the same epoch of the ledger. That costs 15% on the 1.5 s link.
- **Counting the hold as a fetch's latency**, with a deadline of two targets, released thousands of answers at once, because the fetches' limit had grown while nothing was held. It also left a slow worker with scans of 10 keys.
- **Scaling the requests in progress** instead of the limit gave one of four workers 7% of an equal share. Batches fill a small limit less evenly. It now gets over 50%.
- **The whole square root** gave a narrow link a p99 of 5.5 s in the model, against 3.1 s with half.

## With every row checked

On the reference fleet a pass of 28 keys then took 0.75 s on four threads, against a target of 1.25 s. Each evaluating worker had only two segments in flight, and those also wait for the other operator.
In one run the leader's evaluating workers were 2 to 46% idle and the helper's 2 to 18%, all of it for lack of input. Only 6 calls were hedged in 210 s, and passes used all threads.

A queueing model of that fleet, with 7 serving and 26 evaluating workers of the measured speeds, gave these shares of the evaluating workers' capacity. The fleet was not part of this comparison.

| Target, s | Segment | 95 ms of a core for each key | 60 ms |
|---|---|---|---|
| 1.25 | 32 | 0.88 | 0.96 |
| **1.75** | **32** | **0.97** | **0.96** |
| 2.5 | 32 | 0.98 | 0.96 |
| 1.25 | 16 | 0.97 | 0.96 |
| 1.75 | 20 | 0.96 | 0.94 |

So a checked row counts three times in the target, up to 3 s. Segments of 16 would do as well in the model, which omits their further calls and syncs. A segment now has 16 or 32 uploads, because two of 20 cannot share a pass.
Asking five neighbors instead of three changed nothing.

## Limits

[pace-of-answers.md](pace-of-answers.md) continues the first two.

- A burst at a new cluster on a long link is still refused while the limits grow, and those phones get windows for 25 sessions a second. With 1,500 at one worker, the slowest fetch took 48 s.
- Phones that all train for 5 s between their fetch and their upload make the queue of uploads oscillate, up to 17 s in the model. The bottleneck stays busy.
- A worker has one role. With 8 workers the best split was 2.3 serving ones, and 2 or 3 left the other role a third idle.

## The rules in 0.5.0

A worker limits its uploads in progress to their measured throughput times a target latency, whichever worker, link, disk or coordinator is the bottleneck. The target is 1 s,
plus 0.5 s for each million rows a thread, or three times the shortest latency if that is more. Fetches have such a limit too. While uploads queue, answers to fetches
leave at the rate of the acks, so sessions wait before their fetch. Otherwise that rate can double every 3 s, from one answer in 10 ns for each row a thread. A publication's transfers lengthen that latency, so uploads give way to them. If the shortest latency is in doubt,
all workers send one request at a time for two round trips, at most once in 30 s.

The time for the requests beyond both limits is the worker's **backlog**. Above 3 s it refuses fetches,
each with a window in which to return, which is centered on at most 3 s plus four times the age of the overload, and above 16 s of uploads also those. Both are refused before the body. A request that was admitted and then
finds the rounds or a queue full, or its version still loading, is held for up to 20 s. If an upload is refused after that, the worker keeps it
for the phone's retry. A slow body is refused while it arrives once an outage has lasted 10 s.

Such a refusal has a **ticket**, which authenticates its time and the token's subject. The phone sends it with each retry, and any worker accepts it for 20 minutes. After a wait of `t` seconds a request has the
**priority** `t / (t + 30)`. A fetch's limit on the backlog and any request's wait for a free round grow by that fraction of 2 s, and the request may use that fraction of a reserved eighth of the memory for bodies.
The devices that have waited longest thus keep the backlog above the limit of later ones. Each worker takes a ticket for one admitted request, and a device that exceeds its own limits gets none.
