# Credits for sessions

[docs/reference/phone-network.md](../docs/reference/phone-network.md#overload) describes the result. It replaces [the pace of the answers](pace-of-answers.md), and keeps [the limits](flow-control.md) on requests in progress.

## The design

The pace reacted to the queue of uploads, which shows an excess one training time late. [So it oscillated](bugs/admission-oscillated-with-slow-phones.md). Now a fetch takes a credit before its body is read,
and each leader worker keeps three estimates in one state machine without I/O (`worker/admission/credits/`):

| Estimate | Source |
|---|---|
| The uploads that are still to come | For each age, the uploads that came at that age, divided by the sessions that have reached it. Abandoned sessions thus need no timeout. |
| The uploads for each session | The same counts, and the uploads whose fetch went elsewhere |
| The capacity | The rate of acks while uploads queue. Otherwise up to 1.5 times that rate, as far as the utilization of the leader's busier role allows. An outage measures nothing. |

A credit is free while the expected and queued uploads are fewer than the capacity times the sum of the training time and the target latency. Credits are also spaced evenly, or a cold start's burst would return in every training time.

The primary does not hand them out. It sees neither fetches nor training times, and a failover would lose them. It sends only the utilization.

A refusal by a worker's own queue now has a typed cause that no call carries, so only that worker repeats the request. A hedged call ends after two refusals for overload.

## The model

Seeded, in virtual time, with 4 workers, 200 uploads a second, and 13% of the sessions without an upload. Every run starts cold. Each cell has the acks from 240 to 600 s as a share of the capacity, and the upload p99 of the whole run.
Under 1% of the uploads were refused in all of them.

| Phones train for | 0 s | 20 s | 45 s | 1 to 120 s |
|---|---|---|---|---|
| Twice the capacity, first estimate 0.7 of it | 100%, 2.8 s | 100%, 3.4 s | 98%, 2.7 s | 98%, 2.4 s |
| Five times, first estimate 0.4 | 100%, 2.8 s | 99%, 3.8 s | 96%, 2.4 s | 93%, 2.1 s |
| Twice, each upload at a random worker | 99%, 1.8 s | 100%, 2.6 s | 99%, 3.4 s | 98%, 2.5 s |
| Twice, first estimate 1.2 | 100%, 2.8 s | 100%, 4.8 s | 99%, 8.9 s | 100%, 6.3 s |
| Twice, saturated at a utilization of 40% | 100%, 2.8 s | 99%, 6.4 s | 99%, 15 s | 100%, 9.0 s |
| Twice, with the acks from 55 to 115 s after an outage of 12 s | 101%, 2.8 s | 100%, 14 s | 99%, 11 s | 99%, 11 s |

## Real processes

These used `benchmarks/scenarios/overload/`, on five hyperthreads of a machine whose load average was 25 to 230. The speed that they got changed by a factor of 1.7, so the rates compare poorly. Each is one run, and passed its checks.

| Load | Program | 4,000 updates published after | Refused uploads | Upload p99 |
|---|---|---|---|---|
| A closed loop of fast phones | The pace, dev profile | 195 s | 3 | 8.2 s |
| | An early version of the credits, dev profile | 195 s | 0 | 7.8 s |
| 80 sessions a second, 20 s of training | The pace, release profile, the first 4 of 7 rounds | 235 s | 16,017 | 32 to 54 s in each round |
| | Credits, dev profile, 4 rounds | 181 s | 115 | 6 to 19 s in each round |
| The same with 45 s | The pace, as above | 269 s | over 25,000 | 23 to 55 s in rounds 1 to 3 |
| | Credits, as above | 228 s | 111 | 7 to 19 s in each round |

With slow phones the first estimate was about 1.3 times the rate that the workers got, and all refusals were in the second round. Side by side at 200 sessions a second, with fast phones, the pace and the credits
published 2,000 updates in 76 and 78 s, with a p99 of 8.0 and 9.0 s. The mix of training times was not run.

## On separate machines

Commit `8c84432b` ran on [the reference fleet](every-row-on-separate-machines.md#the-table-after-the-change) of Zen 5 hyperthreads, at 2,000,000 rows, **once for each scenario**. Both runs started cold, and phones trained for 45 s.
A timeout ended each load, and `min_round_size` was 1, so that `duet check` could seal the last round. Both checks passed, on 226,062 and 121,733 updates. **Both runs missed their rate.** The causes below are read from the metrics and the code; no fix was run on the fleet.

### Twice the capacity

`fleet-slow-overload.toml` offered 4,630 sessions a second for 210 s, nearly all in round 0. Fast phones got 2,100 acks a second in that round.

| Seconds | Fetches a second | Acks a second | Of the capacity | Busy cores of 132: leader, helper |
|---|---|---|---|---|
| 60 to 90 | 1,272 | 1,220 | 58% | 77, 70 |
| 150 to 190 | 1,865 | 1,602 | 76% | 92, 86 |

No upload was refused, and the upload p99 was 5.0 s, so nothing oscillated as the pace did. The target of 90% is missed: the first estimate was 0.59 of this processor's capacity, and it grew only about 1.2 times in each training time.
The headroom follows the leader's serving workers, which were 60 to 70% busy, partly with 2,800 to 4,800 refusals a second. The rate was still rising when the run ended, so there is no steady figure.

### The differential-privacy mode

`fleet-slow-privacy.toml` ran for 270 s with the operators 140 ms apart, and with uplinks of 400 kbit/s. Its 860 arrivals a second would give 748 acks. The operators could not reach each other from second 170 to 182.

| Seconds | Fetches a second | Acks a second | Refused for overload, a second: fetches, uploads | Busy cores of 132: leader, helper |
|---|---|---|---|---|
| 50 to 65, the first uploads | 531 | 44 | 706, 1 | 26, 15 |
| 140 to 170 | 886 | 458 | 54, 0 | 48, 40 |
| 190 to 230, after the outage | 731 | 829 | 667, 165 | 69, 64 |
| 230 to 265 | 657 | 571 | 374, 2 | 57, 46 |
| All of 65 to 265 | 604 | **587** | 627, 328 | 57, 49 |

For 120,492 acks, 65,576 uploads were refused for overload, about nine in ten of them before second 120. The outage refused another 50,297 as unavailable, and 4,176 for an unknown tree. The upload p99 was 55 s.
Acks were back above 600 a second within 13 s after the outage. The evaluation took 42 ms of a core for each update at each operator, so the processors were never the limit.

- **The limit on uploads in progress starts at 4, when the whole admitted stream arrives.** The credits rightly admitted every arrival for 50 s. About ten seconds after the first uploads, at least five of the seven serving workers lowered that limit to 1 for a probe.
  Four then stayed at 9 to 28 acks a second until second 110, while the other three reached 200. One of the four was 56% idle. A segment took about 2 s at this distance, which probably left the limit little room to grow.
- **The credits probably took that queue for saturation.** The capacity follows the acks while uploads are late, and the utilization that it then learns decays over 20 minutes.
- **Workers that began to serve late stayed low.** The leader went from 7 to 14 serving workers. In the last 35 s, four of the new ones admitted 9 to 16 fetches a second and refused 64 to 89, at 29 to 77% idle, while seven others refused none.

## What failed

- **Rates over half a training time** overshot once, for a p99 of 5.2 s at 20 s.
- **A headroom of 2** refused 6% of the uploads when the utilization did not show the bottleneck.
- **Waiting 120 s before trusting the share of uploads** used 34% of the capacity when 9 in 10 fetches were recommendations. The wait now follows the training time.
- **Counting a fetch only by its age** leaked credits while fetches queued, because the forecast took them for abandoned.

## The review

A language model read the change. It found [a stall that lowered the capacity](bugs/stalled-publication-lowered-the-capacity.md), and that a period of recommendations lifts the limit, which is a known issue.
It also found that the window's tests are weaker: their fixture has 100,000 rows in place of 500,000, so the burst no longer starts from too high an estimate.

## Limits

- An excess shows only one training time later. A first estimate of 1.5 times the capacity refused 8% of the uploads in the model at 45 s.
- A cold worker that gets only recommendations answers them at the assumed rate of uploads for 2 minutes, which is 8 a second for each thread at 2,000,000 rows.
- If a publication takes longer than a round takes to fill, the capacity follows it, but admitted uploads still wait for it. The model has no such case.
- A request still has several timers, and no single deadline.
