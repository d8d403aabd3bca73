# Dividing a further pass

[docs/design/totals.md](../docs/design/totals.md#passes) describes the result.

## 33 seconds in `Sums`

On 33 workers for each operator, the first two rounds of release 0.4.0 took 47 s to publish. The log showed 13 s until the widened pass ended, and then 33 s in `Sums`.

The first guess was a deadlock that a timeout of 30 s ended, in the budget of the reads or among the builds. Reading found none. A run with 14 one-thread workers for each operator then showed
`Requests` followed directly by `Sums`, with no pass between them. The phase came from the plan, and a replicated pass enters the plan only when it has ended.

So that time was a replicated pass. The count lanes of the most popular rows exceed 16 bits, and the widened pass had only 16. The second evaluation of each part went to a worker that stored none of its segments,
and asked the primary for the holders of each, 4 at a time. About 1,400 segments at 90 ms each give 31 s. That figure is an estimate: the small run has too few segments to show it.
On 8 workers of 4 Zen 4 CPUs for each operator, with 50,000 phones a round, 0.4.0 did repeat it: 48 s and 35 s, of which 26 s and 17 s followed the second `Requests`. With 16 bits those rounds took 12.7 to 13.7 s,
mostly with the split pass that is described below. A third round without a widened pass took 3.5 s.

| Change | Effect |
|---|---|
| The first two rounds have 16 bits | Their failed rows go to 32 bits at once, so there is no replicated pass. |
| A widened pass has 16 bits only if one row in 200 of the shard has failed, instead of one in 500 | A hit among a few ordinary failures gets 32 bits. |
| A part names a holder of each segment | A replicated pass, which any false checksum causes, needs no lookups. Not timed. |
| The log names each kind of pass | |

The small run had roles, 300,000 rows, 1,500 phones a round of deviation 80 and mean 30, and 20 rows that every phone rates, on 4 virtual CPUs of a busy Xeon (Emerald Rapids). The builds alternated three times, and differ in all other changes of this release too.

| Seal to publication, s | 0.4.0 | Now |
|---|---|---|
| First round | 12.0, 12.9, 11.1 | 4.3, 4.9, 4.4 |
| Second round, on idle workers | 5.2, 5.8, 5.2 | 1.9, 2.0, 2.4 |

## Serving workers

With roles, only 18 of the leader's 33 workers had a part, although each segment also has a copy on a serving worker. Parts now go to both holders.

A worker is named as faulty when its part contradicts its own first pass, which needs the same uploads in both. So a contradiction between two passes restores the old division for 128 versions.

Equal shares were tried first, on 8 workers of 4 busy Zen 4 CPUs for each operator, with about 7,000 uploads in a part. In one round the leader's serving workers took 6.7 to 7.0 s and the evaluating ones 2.3 to 3.6 s. In two others they were
about equal. A serving worker now takes half a share. That has not been timed.

The same run split one pass into two. The reduce took 9 s at 16 bits, and the requests stopped waiting 2 s after the last of them. Each finished build now extends that wait.

## The cost of a pass

A profile of a pass over 3 rows gave 557 µs for each upload on the Xeon: 152 in kernels, 71 in two hashes, about 70 in HPKE, 62 in copies and about 60 in the checksums of the keys. Nearly all of that reads the same 190 KB again.
At 6,000 uploads for each worker of 4 cores that is 0.8 s. The busy Zen 4 machines took 1.0 to 4 s.

Smaller chunks were meant to occupy all threads in a pass of a few thousand rows, and failed. The figures are the kernel's µs for each key, with 5,000 rows at 32 bits.

| Leaves in a chunk | 1,024 | 256 | 128 | 64 |
|---|---|---|---|---|
| 1 thread | 228 | 269 | 302 | 343 |
| 4 threads, on shared CPUs | 141 | 156 | 177 | 181 |

## Memory

A pass over the whole catalog at 32 bits takes 280 bytes a row, which the minimum of 500 did not cover. Raising the minimum would have stopped existing workers. A pass now has at most a sixteenth of the rows
while any worker lacks the memory for wide rows. Each slice opens every upload again, so larger workers use none. The totals that an owner keeps while it waits for a pass are still outside that budget. They are up to 144 bytes a row, divided by the number of workers.

The two operators can choose different slices, and then each waits for the other's totals. So a finished slice makes room whether or not its shards are built, and its totals stay at their owners. In 0.5.0 that took 15 s. It now happens [once they have computed them](bugs/slices-waited-for-timeouts.md).

## The rest of a publication

On those Zen 4 machines a steady round's first pass ended 0.2 to 0.7 s after the seal, its totals were exchanged by 2.5 s, and the attestation took under 0.2 s. Each owner there had 61 shards, against 15 with 33 workers.

The floor is the reduce. Each evaluating worker sends 170 MB, which takes 0.45 s at 3 Gbit/s. With the first pass, one write and four round trips, that is about 1.3 s.
An owner now reads up to 24 accumulators itself, which by count saves a step and a fifth of the bytes. That has not been timed by itself.

The publication's own threads took 3 CPU-seconds for each operator and round at 2,000,000 rows, with a flat profile whose largest entries were hashing, the kernels and copies, at a tenth each. That is 0.1% of a round
on 132 cores, so the build was not optimized.

Jobs that start in a gap had a niceness of 4, so other programs could starve them. They now have 0, and only the gate makes them yield. The effect on the latency of requests has not been measured again;
[publication.md](publication.md) has an earlier comparison, in which a niceness of 0 raised the upload p99 from 0.44 to 0.66 s.

## One further pass

When every popular row was new, the widened pass had 16 bits, took 14 s, and was followed by a replicated pass of 23 s for the counts. A widened pass now always has 32 bits.

Choosing 16 bits for each row from its activity lane would keep that gain, but the total has only 16 bits of that lane: a third of 200,000 phones reads as 1,131. Opening that lane before the seal was rejected, because the
difference to the final total is a small sum.

| µs for each key, one hyperthread of a busy Zen 5, 2,000,000 rows, two runs | |
|---|---|
| Decoding its coded words | 210 and 306 |
| The kernel at 32 bits for 1 row | 97 and 101 |
| For 1,200, which is a hit and a round's corrected rows | 212 and 241 |
| For 20,000 | 808 and 935 |
| For 140,000, which is every popular row | 3,160 and 4,120 |

On 33 Zen 4 workers, a pass over 32 rows took most workers 2.3 to 3.9 s and the slowest 4.4 to 5.3 s, beside the next round. It is limited by processor time, of which it gets two thirds.
Keeping the decoded keys would save about two thirds of that, but takes 2 GB on each worker in every round. Keeping only the opened roots saves about a quarter. Neither was built.

**The bound on a wrong row** failed whenever over 16,384 rows were far beyond 8 bits, of which a full round after an empty first one was only one case. Giving more rounds 16 bits would have fixed only that case.
Repeating every passed row near its limit in any round with a further pass would add about 20,000 rows to a single hit's. So only a shard that has a row beyond correction repeats its own.

## The division of a pass in 0.5.0

The primary gathers the failed rows of all shards into one pass for each [range](../docs/design/architecture.md#ranges), which that range's workers evaluate.
A range of fewer than three workers gets the votes of a replicated pass from other ranges.
Each worker takes the uploads of its first pass, so that a difference between the two names a faulty worker. With [roles](../docs/design/architecture.md#roles),
each serving worker takes half as many as an evaluating one, except for 128 versions after two passes have contradicted each other.
A worker that has missed a lease in the last 15 s gets a part only if no other could decide it.
If a worker has less [memory](../docs/reference/operations.md#memory-and-descriptors) than wide rows need, passes cover a sixteenth of each range at a time.
The sums of the predicted and the widened pass start while the pass is still running, and wait only for the accumulators that they need.
