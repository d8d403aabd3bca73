# The pace of the answers to fetches

[Credits](credits.md) have replaced this pace. [flow-control.md](flow-control.md) has the limits that it built on.

## The problem

On 33 workers for each operator, a deployment's first round refused 887 and 1,187 uploads in two runs. The workers' samples put all of them in the first 6 s. And at five times the
capacity an admitted session's upload p99 was 11 s or more.

The queueing model of `admission/window/tests.rs` had phones that upload 0.2 s after their answer. The SDK waits 1 to 2 s, and with that the model showed both faults.

- Answers were not paced until the uploads showed a queue. By then a cold worker had answered its whole burst.
- The pace changed by its whole value for half a limit of queue. With a delay of 1.5 s in the loop, that oscillates.
- Before the first sample, a slow first pass counted as the latency of every window of 4 uploads, so the estimated backlog was minutes.

## Each change by itself

All figures are from the model, in virtual time, at five times the capacity. In the **cold start**, 1,600 sessions arrive at each of 4 workers that take 150 uploads a second.

| Cold start, with a first pass of 2.5 s and phones that wait 1.5 s | Refused uploads | Slowest upload |
|---|---|---|
| Before | 3,828 | 16 s |
| A stall shorter than the limit on the backlog does not count | 3,170 | 16 s |
| And answers are held while twice the limit of uploads wait | 2,943 | 17 s |
| And uploads are refused at 16 s instead of 8 | 1,143 | 17 s |
| And the answers start slowly, and double every 3 s | 0 to 752 in three seeds | 12 s |
| And the pace follows the acks | 0 | 7.2 s |

The third line is a failure: a worker cannot tell a session from a recommendation until its upload comes, so only a limit on the rate's growth bounds the first seconds.
The starting rate comes from the catalog and the threads. It costs a burst of recommendations on an idle cluster a few seconds.

| Upload p99 in the steady state, phones that wait 1.5 s, three seeds | 4 workers, 1,200 a second | 6 workers, 110 a second | The same, 400 ms apart |
|---|---|---|---|
| The limit's throughput, with the old gain | 2.9 to 3.2 s | 9.7 to 15 s | 7.3 to 35 s |
| The mean of that and the rate of acks, e^0.8 for each second of queue | 1.5 to 1.7 s | 5.1 to 6.1 s | 3.2 to 5.4 s |
| The rate of acks, e^0.7 for each second of queue (chosen) | 1.4 s, in one seed | 4.1 to 4.8 s | 2.5 to 4.1 s |

The bottleneck was 96 to 100% busy in all of them.

One closed-loop run of each version had 1,500 phones that wait 1.5 s, rounds of 1,000, 200,000 rows and 2 one-thread workers for each operator, on 2 hyperthreads of a busy Zen 5.
Both published 5,000 updates in 38 s. Refused uploads fell from 145 to 1, and upload p99 from 8.6 to 7.4 s. The builds also differed in their profile and in other changes.

## What failed

- **A lower gain alone** left 5.5 to 9.7 s with small limits, because the limit overstates the throughput and the queue had to make up for that.
- **Measuring the share of answers with an upload over 8 s** made the pace an integrator with a delay, and gave up to 58 s. It needs 30 s.
- **A fixed gain for each limit of queue** used 78% of a link with a latency of 1.8 s, and gave one worker a third of its share. The gain is now for each second.
- **Releasing at the limit's throughput whenever the pipeline has no queue** brought back 640 refusals in the cold start.
- **Probing the base latency ten times less often** changed nothing measurable, although each probe delays a small limit's queue by 2 s.

## Refusal windows

A refused phone's window came from the measured rate of fetches, which is 25 a second on a cold worker. 1,500 refusals then meant up to a minute. The virtual queue is now at most 3 s
plus four times the age of the overload, so the same burst gets 1 to 5 s, and longer windows only if it is refused again. That doubled the refusals in the run above, from 3,147 to 6,508.

## Local fixes that did not help clearly

These followed [the independent check](check-of-release-0-5-0.md#where-the-time-goes-in-an-overload), with its load generator, 200,000 rows, rounds of 400 and 6 workers for each operator on 3 hyperthreads of a Zen 5.
The build had the dev profile. The load was 230 sessions a second, about three times the capacity, because the client had only 2 hyperthreads. The figures cover seconds 15 to 40 of the overload.
Other work kept the load average between 39 and 437, and the unchanged program varied by a factor of 1.8. None of the changes is in the product.

The code has three faults:

1. A fetch is not part of the backlog while its body arrives, or while it waits for a free round or for its version. A publication releases all waiting fetches at once, and up to 1,436 were admitted in 3 s.
2. When publication is the bottleneck, the uploads' limit overstates the throughput: it was 66 at a worker with about 10 acks a second. The pace, and so the estimate of the backlog, is at least half of the limit's throughput.
3. A refused phone's window follows the fetches' limit, which was 291 and 955 in two samples. That is a few milliseconds for each phone, while answers leave every 100 ms, so the windows stay short.

| Change | Acks a second, each run | Upload p99 in s | Refused attempts in 25 s |
|---|---|---|---|
| None | 51, 44, 80, 59 | 19, 45, 16, 25 | 11,838, 6,327, 13,015, 13,055 |
| A: count a fetch from its admission, and hold answers for up to 8 s while the rounds are full | 62 | 15 | 18,584 |
| A, and for 20 s after full rounds a pace of at most 1.28 times the acks | 44 | 31 | 15,044 |
| B: the same, with a least pace of a sixteenth of the limit's throughput | 53, 48 | 8, 14 | 15,028, 29,810 |
| Without A: 1.1 times the acks, a sixteenth after full rounds and otherwise an eighth, and half the surge factor | 39 | 18 | 15,735 |
| C: windows from the longer of the fetches' interval and the pace's | 89, 31 | 15, 34 | 7,852, 821 |

B shortened the uploads in both runs, but gained no throughput, and its earlier refusals caused more retries. It would also slow the first 20 s after a stalled publication.
C had the best run and the worst. In the worst the load average reached 437, and the client was 8 s behind its schedule. At 80 sessions a second C gave 73 and 70 acks a second, against 74 to 77 without it.
B and C together were not measured. They are the next experiment, on an idle machine.

## Still open

- With limits near 20 the workers' shares wander, and the worker with the smallest has the slowest uploads. So small workers miss a p99 of 3 s.
- Phones that all wait 5 s still give a p99 of 3 to 30 s in the model.
- If a publication takes longer than a round takes to fill, admitted uploads wait for it. Reserving their room in the second round needs a count of the sessions between fetch and upload.
- Refusals cost a TLS handshake on threads that outrank the kernels. At about 25 times the capacity, with 12 workers on one CPU, publications took 20 to 45 s. That was before these changes.

## The rules in 0.5.0

Scans have nearly the same scheduling priority as the evaluation of uploads. [Totals](../docs/design/totals.md#publication-beside-requests) says when a
publication goes ahead of both. Every answer leads to an upload, so a worker holds its answers for up to 2 s while 64 of its uploads for each core,
or 128 in all, are being stored and evaluated (`worker/admission/window.rs`).
