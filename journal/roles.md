# Roles, and balancing load between workers

## The problem

On 1,000 one-core machines a worker has about 480 sessions in a round. It still sent and received a 160 MB accumulator and a 160 MB serving
table, which is 640 MB against 450 MB for its sessions. A megabyte costs 7 to 8 ms of such a machine's core. Its batches were also small: 5.5 keys
in a first pass and 12 in a scan, whose fixed cost was 100 to 170 ms.

## Options

| Design | Table bytes | Added bytes a session | Decision |
|---|---|---|---|
| Phones reach any worker, which forwards fetches to a serving one | Half | 116,000 | Kept only for load balancers |
| Phones fetch from one worker and upload to another | Half | 48,000 | Needs a second connection, and loses the shared tree |
| Both holders of a segment evaluate half of the rows | Three quarters | 0 | Estimated at 6%, less a second decoding. Not built |
| Phones reach serving workers, and the second copy's holder evaluates | Half | 0 | Built |

The serving worker still opens each upload, so that an invalid one enters no segment. The evaluating worker opens it again, without the signature.

The split cannot be fixed: on the leader about 45% of the workers serve at 2,000,000 rows and 80% at 200,000, and it depends on what the
network costs. Process time alone would understate a serving worker, whose overlay takes a fifth of the core. Utilization is therefore process time over
process time plus idle time.

## Runs

Each row is one run on one-core machines with 20 ms between the operators, 470 uploads for each leader worker in a round, and 10% one-sided uploads.
Only the first was checked with `duet check`. Rows with the same letter shared their machines. The times are those of the last rounds.

| Run | Processor | Rows | Workers | Change | Round, s | Seal to publication, s | Idle on the leader |
|---|---|---|---|---|---|---|---|
| A1 | Zen 4 | 2,000,000 | 66 | No roles | 34.9 | 11.7 to 12.6 | 0% |
| A2 | Zen 4 | 2,000,000 | 66 | Roles | 34.8 to 37.9 | 14.1 to 19.5 | 9% |
| B1 | Zen 5 | 2,000,000 | 66 | The upload window, a longer linger and half steps | 24 | 9.0 to 9.2 | 27% |
| B2 | Zen 5 | 2,000,000 | 66 | The load machines generate keys ahead | 20.8 | 9.7 to 15.8 | 18% |
| C1 | Zen 5 | 2,000,000 | 82 | Faster kernels, publication and packets | 18.9 to 19.5 | 7.9 to 8.3 | 22% |
| C2 | Zen 5 | 2,000,000 | 82 | Segments of 16 uploads | 18.4 to 19.0 | 8.6 to 12.4 | 23% |
| C3 | Zen 5 | 2,000,000 | 82 | C2 without roles | 20.1 to 20.4 | 15.6 to 17.8 | 1% |
| C4 | Zen 5 | 200,000 | 82 | The code of C1 | 7.4 to 8.1 | 1.5 to 2.3 | 21% |
| C5 | Zen 5 | 200,000 | 82 | C4 without roles | 7.2 to 7.8 | 2.8 to 4.4 | 12% |
| C6 | Zen 5 | 200,000 | 82 | 0.2.2, with shared connections, checked | 8.8 to 9.3 | 2.4 to 3.7 | 19% |

So roles by themselves gain 7% of throughput at 2,000,000 rows and nothing at 200,000, where we had estimated 22% and 4%. They nearly halve the time to
publish, and take a worker from 1,150 MiB to between 660 and 930. The rest of the estimate shows as idle time: a publication loads only the evaluating
workers, and the distribution only the serving ones, so each role waits for the other in turn. The 3,400 sessions in progress may also have been too few.

## What failed

**A2 gained nothing.** A scan's fixed cost kept every serving worker busy whatever its load, so the primary gave that role too many workers. A saturated serving
worker now gathers fetches for up to 1 s. Also, 9% of the uploads were subtracted and added elsewhere: a hedged call claimed its segment and was then cancelled.
Claiming again at the end did not fix that, because the ledger could be faster than the report. A segment is now claimed only once it is evaluated.

**In B1 to C5, 5% of the uploads were evaluated three times.** The default round size had become "the limit in force", and the prediction of a seal still read the
policy's placeholder. We first blamed hedging. After the fix, 1.3% of the leader's uploads were subtracted on 500 machines.

**Tuning moved little.** These settings were changed one after the other during C2, for 38 s each. Each row keeps the changes above it.

| Change | Acked uploads | Within 1 s | Within 2 s |
|---|---|---|---|
| None | 40,030 | 52% | 84% |
| Evaluation at niceness 2 instead of 6 | 41,280 | 56% | 87% |
| Answers leave in groups of 16, 120 ms apart | 40,458 | 66% | 89% |
| A window of 96 uploads instead of 64 | 40,955 | 65% | 87% |
| A window of 40 | 38,068 | 78% | 95% |
| A window of 64, a linger of 500 ms, and 5 choices instead of 3 | 40,082 | 73% | 92% |

Niceness 3 was kept, and none of the others. The window trades throughput for latency. Asking three workers for their backlog was never measured
by itself.

## The rules in 0.5.0

In every round a worker that answers fetches receives a serving table, and a worker that evaluates uploads sends an accumulator. Each is
about 160 MB at 2,000,000 rows, however few sessions the worker has had. So from 32 workers on, the primary gives each worker only one
of the two jobs (`scheduler/roles.rs`). In a smaller operator every worker is **combined**, and does both.

| Role | Holds | On the leader | On the helper |
|---|---|---|---|
| **Serving** | Serving tables | Talks to phones, answers their fetches and stores the first copy of their uploads. | Answers relayed fetches. |
| **Evaluating** | Accumulators | Stores the second copy of a segment, and evaluates it (`worker/ingest/delegation.rs`). | Stores and evaluates relayed segments. |

An evaluating worker gets each version's widths and public checked rows from a serving worker (`worker/aggregation/widths.rs`).

Roles add few bytes, because the second copy has to be sent in any case. Every worker still stores blobs and builds shards, and every
leader worker still accepts every request. Service discovery lists only serving workers, unless only others have disk space, and an evaluating worker that gets a fetch from
a load balancer forwards it. A serving worker evaluates a segment itself if both copies would otherwise be in one zone.

Each worker reports its **utilization**, which is the share of its cores that it has no way to use in addition. Every 15 s the primary takes each worker's median, chooses the number
of serving workers that promises the most throughput, and sends fewer phones to a serving worker that is busier than the others or refuses more. Each role keeps at least a
fifth of the workers, spread over the zones. A new primary learns the roles from the workers.

Before a worker sends a batch to another, it asks three of its neighbors for their backlog and chooses the least busy one
(`worker/network/balancing.rs`). That evens out machines of different speeds, and avoids a worker that has stopped or whose disk is slow.

## Converging faster

On 33 workers, the leader took 105 s to go from 9 serving workers to 13 ([the run](where-the-time-goes.md#after-the-work-on-bytes-and-idle-time)). The first guess was a limit of one worker for each adjustment, but there is none.
The primary assumes that utilization is proportional to load, and it is not, probably because a role with spare time forms smaller batches:

| Serving workers | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|
| Their busy time, over that of the evaluating ones | 1.36 | 1.22 | 1.13 | 1.06 | 0.96 |

That ratio falls with the power 0.63 of the ratio of the two counts, so each adjustment went about two thirds of the way, and rounding made most of them one worker.

| Option | Result |
|---|---|
| Adjust more often | A publication would move the medians. Not built. |
| Raise the utilizations to the power 1.5 | On paper, it overshoots a change of one worker if utilization is proportional. Not built. |
| **Multiply the change by 1.5, rounded towards zero** | A change of one worker is as before. In a test with that power, 400 workers come within 10 of the best split in two adjustments. |

A second cause showed at 30,000,000 rows. Loading the first tables took 14 s and counted as demand, and one range started its load with 6 of 10 workers serving where 2 were needed. A serving worker without a table is no longer sampled.

## Measuring only a steady load

Utilizations alone cannot tell a wrong split from [a load that has just changed](bugs/roles-followed-a-change-of-load.md). During the first 45 s of phones that train for that long, the evaluating workers are idle at any split.

| Option | Result |
|---|---|
| Keep only the samples under load, and move at most an eighth of the workers at a time | Covers a stop of fast phones. A cold start of slow ones is under load throughout, and would move 12 of 33 workers in three steps. Its first half is built. |
| Adjust nothing for two minutes after a change of load | Fast phones would wait as long for the correction of a wrong estimate. Not built. |
| Divide each role's time by its keys | A serving worker at the leader also receives the uploads, so its time has two unknown terms. Not built. |
| Use an interval only if the share of updates among its keys is the median of the last 17 | Failed in the test: with phones of 120 s, a cold start and an outage made up that median, and 26 served. |
| **Use it only if that share is within 0.04 of the usual one** | The usual share starts at one half. Another replaces it after 10 consecutive intervals on one side of it. |

The keys of repeated batches and of further passes count too, so the work after a fault moves no role. In a model of 33 workers with training times from 0 to 120 s, the split stays within 2 of the steady one
through a cold start, an outage and a stop. No fleet has run it.

## With every row checked

The first split counts a row as three times as expensive if every row is range-checked. At 2,000,000 rows, 7 of the leader's 33 workers then serve at first, and 4 of the helper's.

Each role had at least a fifth of the workers. On the reference fleet with that floor, the helper's 7 serving workers were 80% idle and the leader's 43%, while the helper's evaluating ones limited the round.
The floor of the serving role is now an eighth at the leader and a sixteenth at the helper, but three workers, one for each zone. A range of up to 15 workers keeps a fifth.

The fifth existed because each worker had 8 neighbors, and fewer serving workers would leave evaluating ones without a caller. A serving worker now has up to 32 evaluating neighbors in each operator, so that each has about 8 callers.
That bounds the leader's floor. The gain is an estimate: 30 evaluating workers at the helper in place of 26 are 15% more. The loss of a zone now takes one or two of few serving workers, whose replacements must load a table.
