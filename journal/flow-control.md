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
| A limit from the latency, as in FAST TCP (chosen) | `limit = n * target / latency + sqrt(n)`, for `n` requests in progress. One rule covers every stage up to the ledger's verdict. |

Fetches and uploads each have such a limit. Answers to fetches leave at an interval that rises from zero at half of the uploads' limit to their throughput at the limit.
That hold counts as latency, so the fetches' limit follows, and the queue forms before the scan, where batches fill and a refusal costs nothing.

## What failed

These were found with a queueing model in virtual time, which is now the test of `admission/window/`.

- **A target of twice the shortest latency** used 17% of a link with a latency of 1.5 s. A minimum is below the usual latency, so the limit hardly grew and answers were held. Three times gives 100%.
- **A linear estimate of the backlog** refused a cold start, in which the limit triples in each round trip. The estimate is logarithmic while the latency is below half of the target.

## Limits

Phones that all train for 5 s between their fetch and their upload make the queue of uploads oscillate, up to 15 s in the model, which refuses nothing. The bottleneck stays busy.
Workers that share a bottleneck converge slowly, and the smallest share in the model was a third of the mean.
