# From 20 machines to 1,000

All runs used cloud virtual machines whose network overlay runs on the same cores, and whose speeds
differ by more than 4 times. Each figure is one run. Unless noted, machines have one core, the catalog has 200,000 rows,
and a round has about 490 uploads for each of an operator's workers.

## Rehearsals

| Machines | Workers for each operator | Round, s | Seal to publication, s | What it showed |
|---|---|---|---|---|
| 22 | 6 | 7 to 14 | 6.6 to 14.6 | Fetches outranked evaluation, so a backlog of a whole round built up |
| 22 | 6 | 12.1 to 12.9 | 1.8 to 4.9 | With evaluation first |
| 104 | 41 | 12.6, 13.3 | 1.9 to 5.9 | The leader's primary machine was already about 80% busy |
| 104, with 10% one-sided uploads, 2 workers destroyed and the primary stopped | 41 | 15.3 in that round | 5.5 | Upload p99 3.4 s in that round. Every check passed. |

The primary's load at 41 workers was almost all calls, at about 0.35 ms each. The pace went from 1 to 2 ms for each
worker, and blocks were limited to 16 in a pace. The wrong guess was that this made the load independent of the number of
workers. The call rate is, but the connections, their keepalives and the size of each broadcast are not.

## 1,000 machines

415 workers for each operator, 6 coordinators and 164 load machines, with 200,000 uploads a round.

| Run | Commit | Sessions in flight | Seal to seal, s | Seal to publication, s | Upload p50; p99, s |
|---|---|---|---|---|---|
| A | `c0458c4` | 45,000 | 21.8, 19.8, 19.9, 27.2 | 7.7 to 15.4 | 3.4; 9.2 |
| B | the same | 90,000 | 12.5, 25.8, 30.3 | 8.1 to 15.3 | 4.3; 26.1 |
| C, without the slowest worker | the same | 70,000 | 25.7, 23.0, 21.0, 27.6 | 2.8 to 11.6 | 4.5; 21.2 |
| D, 10% one-sided, 17 workers destroyed and the primary stopped | the same | 70,000 | collapsed | | |
| E, on the 982 machines left | about `6cff3fd` | 55,000 | 24.8, 27.2, 23.1, 29.1 | 2.7 to 8.9 | 4.3; 15.8 |
| F, 10% one-sided, 16 workers stopped | the same | 55,000 | 52.9, 45.4 | 2.8 to 17.7 | 5.4; 50.8 |

The last round of each run is long because each load machine has a fixed share and the slowest finishes alone.

**The first requests cost the primary its quorum (A).** Each request asked the primary for the HPKE key, about 45,000 calls
in a second, and two elections followed. Requests now share one call.

**One machine held up every reduce (A, B).** It evaluated 19 uploads a second against a median of 200, but it still had to
send a whole accumulator. On the idle cluster, publication took 7 to 8 s with it and 2.7 s without. Weights stop at a quarter of
the median, so nothing removes such a worker automatically. It should be given no batches at all.

**The bottleneck is the machine of the leader's primary.** Under load it had 0 to 3% idle time, of which the coordinator
process took only 17 to 18%. The network overlay and the machine's monitoring took 37 to 39%, and the hypervisor withheld 30 to 33%.
Workers were about half idle. Submissions waited for a block until the 3 s queue timeout refused them: 186,000 to 319,000
refusals in B, C and E. More sessions in flight only added refusals. The same coordinator orders 40,000 uploads a second on one
hyperthread without that network ([coordinator-throughput.md](coordinator-throughput.md)), and B shows one round in 12.5 s.

**Losing that primary collapsed the cluster (D).** The new primary missed its quorum under the registrations, which ended
its term, which made every worker register again. Only 2 of 4 rounds were published in 200 s. Directories made it worse: each
change sent about 25 MB in one burst. A term now outlasts a short gap in the quorum, retries are spread over a pace, and
directories change less often and are sent over a pace. These went in together, so their separate effects are unknown.

**That stopped the collapse and did not stop the elections (F).** All 600,000 uploads were acked and published, but the leader
had four elections from overload alone. One came just before the planned stop of the primary, which therefore never
happened. E was no faster than A.

With two cores and 62 workers the problem did not appear. [gateways.md](gateways.md) describes what removed it, and the later
runs follow at the end of this file.

## What was checked in runs A to F

The runs shared two deployments, and `duet check` examines every round from the first fetched version to the head. It
therefore failed on A, B, C and F, for exactly the rounds of the neighboring runs, whose records it was not given. On E it
failed because F published three versions between its queries of the two operators. It reported nothing in any run's own
rounds: acks, lists, sums and fetched rows all matched. Still, no 1,000-machine run has a clean verdict, and D's records were too
large to collect. Give each run its own deployment, or finish its check before the next starts.

## Faults on 22 machines

Commit `0e1c980`, 6 workers and 3 coordinators for each operator, 24,000 uploads with 10% one-sided and some lost acks,
duplicates and malformed keys, and the helper's clocks an hour ahead. In 195 s: power loss on one worker, on the whole
helper and on every server at once, each dropping unsynced writes; a partition between the operators, in both directions and
in one; a partition of three nodes; three workers destroyed at once; and a coordinator replaced by an empty machine. All 12
rounds were published and every check passed. The same run on `2685031`, with the coordinator destroyed and not replaced, took
185 s and also passed.

## 2,000,000 rows

Commit `6cff3fd`, first attempt: 56.5 s a round over three rounds, with every check passed. Workers of 4 cores were chosen on
paper. Larger ones exceed these machines' network rate, and smaller ones repeat the 1.1 GB of reduce and spread more often.
Thread priorities did not keep evaluation level with ingest here: a round was evaluated 17 to 30 s after its seal. Admission
that follows the backlog was not tried.

## With gateways

The rehearsals had 102 to 106 machines and rounds of 20,000. "Evaluated" is the time from a seal to the reduce plan at the leader.

| Run | Change | Seal to seal, s | Evaluated, s | Seal to publication, s | Upload p99, s |
|---|---|---|---|---|---|
| G | Gateways | 12.6, 12.8 | 1.4 to 2.5 | 4.6 to 5.4 | 2.2 |
| H | G with 10% one-sided, 2 workers destroyed and the primary paused | 15.5 in that round | 2.4 | 6.5 | 2.0 |
| I | Fewer blocks, a fan-in of 8 | 12.8 to 13.1 | 1.9 to 2.3 | 4.5 to 11.4, with one machine 3 to 7 times slower than the median | 1.7 |
| J | Faster kernels, and fetches ahead of the open round's evaluation | 11.0 to 12.0 | 4.0 to 4.5 | 6.4 to 7.7 | 2.4 |
| K | J with both at one priority | 11.7 to 12.3 | 2.3 to 4.9 | 5.2 to 7.7 | 2.3 |

Neither change of run I showed a gain. Run J is the cost of an order that helps fetch latency at 2,000,000 rows: with I/O
taking half the core, a deferred pass barely moves. So catalogs below 1,000,000 rows went back to evaluation first, and a slow
worker's queue was shortened. Those two went to 1,000 machines together, as `e3c8816`, where a round was evaluated in 1.9 to 3.1 s.

[docs/reference/scaling.md](../docs/reference/scaling.md) has those three runs. They shared one deployment, and each has a clean verdict, because
`duet check` now examines only a run's own rounds. Loads also run until the last seal, so the last round is no longer long. In the
open-loop run one of the 170 load machines did not finish within its 150 s, with waits of up to 142 s. The probable cause is that it
was too slow for its fixed share of the arrivals.

In the fault run the election took 1.3 s, and all 432 workers had registered within 2 s of it. The destroyed workers were timed out
after about 5 s, one of them a gateway with 28 workers, none of which lost its accumulator. The round that had just been sealed was
evaluated 10 s after its seal.

**What is left of seal to publication.** On the idle cluster it takes 2.3 s. Under load the reduce alone takes 3 to 5 s, since 108 MB
cross each worker's overlay at about 8 ms of CPU for each MB, beside the next round's uploads. Two designs would cut it, and
neither was built. Both holders of a segment could each evaluate half the rows, which halves the accumulators and doubles the
decoding. Or sessions could be held back during a reduce, which moves the delay to the phones.

## 2,000,000 rows with gateways

| Commit | Average round, s | Seal to publication, s | Upload p99, s | Workers timed out | Largest worker, MiB |
|---|---|---|---|---|---|
| `a7ef342` | 53.5 | 18 to 57 | 9.7 | 15 | 3,239 |
| `220d5c4`, before its rebase | 52.4 | 28 to 41 | 1.5 | 0 | 2,223 |

The first run showed what the small catalogs had not. Shards are 1 MB, and a relay had up to several hundred requested at once.
Calls to gateways queued behind them, and healthy workers lost their sessions and their accumulators. A worker now has at most
12 MiB requested, and a small operator falls back to calling its primary directly. No gateway failed in the second run, so the
budget alone made the difference.

The pause between scans, which should make admission follow evaluation, is too weak here: the backlog still reached 20 to 33 s.

## Faults on 22 machines, with 0.2.0

Commit `9904613`, with the load and the faults of the earlier run on 22 machines, and the coordinator destroyed and not replaced. All
13 rounds were published in 175 s, and every check passed on 25,051 uploads.

The run of `220d5c4` kept its workers 99% busy: evaluation 52%, fetches 9%, checks 9%, and I/O, the overlay and the hypervisor the rest.

`05cd2c1` (0.2.2) repeated that layout once, on machines that were all Zen 5: 49.5 s a round, 30 to 42 s from seal to publication, and
2,249 MiB. No worker timed out, no sum was retried and no shard moved, so the 10 s limit on failed sums did not trouble a saturated
reduce. One run each cannot show that the 3 s gained is the code's. The backlog is unchanged: seals come every 40 s, and the second
publication came 53 s after the first. A longer run would therefore be paced by refusals at two sealed rounds, which began at the
third seal. The 1,000-machine runs cost too much to repeat.

## Narrow evaluation on 98 machines

All runs had 42 one-core Zen 5 workers for each operator, 2,000,000 rows and 20,000 phones a round. The lists start with the second round.

| Run | Sessions | Change | Keys in a scan; in a first pass | Seal to seal, s | Seal to publication, s |
|---|---|---|---|---|---|
| L | 4,000 | `6c637f2` | 13.7; 6.6 | 24.3, 23.6, 22.2, 21.8 | 13.0, 12.5, 10.4, 9.6 |
| M | 3,200 | Uploads wait 400 ms for a batch, and 2 fetch batches are in progress | 16.5; 15.2 | 23.5, 23.4, 23.6 | 14.3, 10.7, 10.1 |
| N | 3,200 | Uploads and fetches wait 800 ms | 22.9; 21.1 | 25.0, 24.5, 23.5 | 13.8, 10.2, 9.6 |
| O | 650 a second | `9a6753e`, with faults | | 30.7, 30.8, 31.2, 30.9 | 12.1, 7.6, 10.8, 8.7 |

The batch sizes are those of one leader worker. Runs M and N were not checked. The guess behind them was that small batches waste the fixed cost of a pass.
Neither was faster, so neither change was kept. They also had fewer sessions, and in N the sampled worker was 19% idle, so a gain with more sessions is not
excluded. It would add to latencies that already miss their targets.

A profile of one leader worker in run L, without the withheld time, had 36% in the first pass, 13% in scans, 3% in publication, 3% in opening requests, 21% in
Duet's I/O threads, and 20% in the overlay. No node logged a warning in that run, and no worker was cordoned.

In run O the election and all registrations took 1.7 s. One leader worker registered again, without any injected fault, during the first round's publication. It was a
gateway, and its call to itself had timed out. The cause was not traced.

The backlog of 0.2.2 is gone: the first pass ends 1.5 s after the seal, where it took 20 to 33 s. What remains is the reduce through the overlay. Two designs
would shorten it and were not built. The widened pass could start from the rows that are already known to be near their limit, beside the reduce. And a
worker could send its accumulator in slices before the seal, with only corrections afterwards, which doubles the bytes.

## 500 machines

Only 500 machines could be had, so the round was halved to keep each worker's load. All 411 workers were Zen 4. `docs/reference/scaling.md` has the method, and `roles.md` the
rehearsals on 80 to 105 machines. The runs are in order, on the same machines. Release 0.2.2 shared its connections, and ran the built-in rule.

| Run | Commit | Rows | Round, s | Seal to publication, s | Upload p99, s | Fetch p99, s |
|---|---|---|---|---|---|---|
| P | `4019576` | 2,000,000 | 29.4 | 14.2 to 21.6 | 14.4 | 36.5 |
| Q | 0.2.2 | 2,000,000 | No steady state | 91 for the first | | |
| R | `ec5e2c3` | 2,000,000 | 29.0 | 11.4 to 21.2 | 7.0 | 19.0 |
| S | `ec5e2c3` | 200,000 | 11.0 | 2.9 to 4.0 | 16.0 | 22.3 |
| T | 0.2.2 | 200,000 | 12.1 | 4.4 to 8.1 | 2.2 | 4.8 |
| U | `ec5e2c3`, with faults | 200,000 | 10.7 | 2.4 to 5.7 | 59.9 | 62.3 |

The targets were 20 s and 8 s at 2,000,000 rows, and 6 s, 3 s and an upload p99 of 1.5 s at 200,000. All were missed.

**Run Q gives no ratio.** It sealed rounds after 36, 95 and 247 s, and had published one when it was stopped after about 330 s. Workers had lost their sessions, and their
batches were being evaluated again. It was not checked.

**Two faults showed only at this size.** In run P the first pass ended 4 to 13 s after the seal. Shortly before a seal, uploads are only checked, which is quick, so a slow worker
showed no backlog and collected uploads that it then had to add. The backlog now counts them, and in run R that step took 2.4 to 6.5 s. Also, a serving worker with slow neighbors refused
phones while its processor was idle, and idleness raised its weight. Refusals now lower it, and the fetch p99 halved. The two changes ran together.

**Run R published no sooner**, because the wait moved to the sums. In four of six rounds, the widened pass started 3 to 12 s after the first shard had asked for it. A slow adder is
the probable cause, which was not traced. A late part of a pass is repeated elsewhere, but a late sum is not.

**At 200,000 rows the gain is 1.1 times.** The kernels had been 45% of 0.2.2's time here, the bytes have hardly changed, and each session now has a handshake. In the rehearsal a serving worker spent 3% in
scans, and 58% in its I/O threads, the overlay and the hypervisor. The last two rounds of S and U were slower, probably because the load machines had used up their keys.

**The first two rounds are worse than in 0.2.2.** In run S they took 35 and 45 s to publish, against 8.5 and 5.8 s in run T. Over half of the rows wrap at 8 bits, and both further passes run only on the
evaluating workers, which are a fifth of the leader. The upload p99 of S and U is that of phones that were refused then. From the fifth round on it was at most 3.1 s. The faults of run U fell into
that phase, so it does not show their cost in the steady state.

These were not built:

- Starting a large round of a small catalog at 16 bits, or spreading a further pass over both holders of each segment.
- Repeating a late sum through other adders.
- Sending an upload to the helper without the 48 KB that its fetch has already sent. They reach different workers there.
