# A publication beside requests

[docs/design/totals.md](../docs/design/totals.md#publication-beside-requests) describes the result.

## The problem

At 70% of capacity the upload p99 was 2.9 s and the fetch p99 4.5 s, and only a round that overlapped no publication met the
targets of 0.5 s and 1 s. On saturated one-core machines the opposite was wrong: a publication took 10 to 12 s, and 14 to 20 s with roles.

## The method

Unless noted, a figure is one run of `duet simulate` on 6 virtual CPUs of a Zen 5, with 2,000,000 rows, 3 one-thread workers for each
operator, Gaussian values of deviation 31 and the data on tmpfs. The other 26 CPUs ran compilers, and the speed of the 6 varied by
about 40%. Rounds had 2,000 to 3,000 phones, so a publication is a larger share of a round than in the benchmarks.

## Where the slow requests came from

A profile of each second of a run showed three causes.

- The first pass faulted in the second accumulator at the first seal, which took 2.3 core-seconds over the six workers.
- While shards were stored and tables loaded, the I/O threads went from 0.6 to 2.9 cores, and the first pass fell from 1.6 to 0.9. About two
  thirds of a publication is TLS, file writes and hashing on threads that no niceness of a pool affects.
- Scans had the lowest priority, so they absorbed the whole shortage.

The first guess was that other niceness values would be enough. With the publication's pool at 9, both p99 were still 1.7 to 2.0 s, and at 19 they were 2.1 s.
What limits the I/O is delaying the jobs that produce it. Reading, adding and verifying totals therefore moved from the I/O threads into
the pool, and a gate starts that pool's jobs only while no pass or scan is queued.

These runs share one build, at 90 sessions a second, which was about 55% of its capacity. The figures are those of the round that overlaps the first publication.

| Gate | Niceness of publication | Of passes | Of scans | Upload p99, s | Fetch p99, s | Seal to publication, s |
|---|---|---|---|---|---|---|
| Off | 2 | 2 | 9 | 1.26 | 2.13 | 5.3 |
| Off | 0 | 6 | 7 | 3.22 | 2.90 | 5.3 |
| On | 0 | 6 | 7 | 0.66 | 1.37 | 10.4 |
| On | 14 | 6 | 7 | 0.44 | 0.91 | 6.6 |
| On, saturated from 99% instead of 95% | 0 | 6 | 7 | 0.58 | 1.21 | 5.4 |
| The same | 14 | 6 | 7 | 0.44 | 0.95 | 6.1 |

A worker uses the fourth line while it has gaps, and the second when it has none or has a role. Faulting in the buffers at the start took the first
round's upload p99 from 0.77 to 0.30 s, together with faster kernels.

Three runs of the final build had 109 sessions a second, which was 70% of a saturated run just before them. In the two that ran while
the machine was busiest, the 6 CPUs could not sustain that rate, and the fetch p99 reached 36 and 40 s. In the third, the three rounds had an upload p99 of
0.30, 0.30 and 0.60 s, and a fetch p99 of 0.49, 0.69 and 0.62 s. Its CPUs were probably faster than in the saturated run.

The cost is at saturation, where uploads wait behind a publication. With 384 sessions in progress their p99 was 3 to 6 s, and a publication took 9 to 11 s.
Before all of this work those were 4.5 s, and 12 s at the median.

## The widened pass of a small catalog

A further pass reads, hashes and opens every upload again, however few rows it has. At 200,000 rows that costs about as much as 16 bits for every row.
These saturated runs had 6,000 phones a round and a deviation of 40.

| Narrowest width from the third round | Seal to publication of round 3, s | Of round 4, s | Server CPU of rounds 4 and 5, s |
|---|---|---|---|
| 8 bits | 5.8 | 6.1 | 123 |
| 16 bits | 1.7 | 1.4 | 110 |

The rule applies only to a shard with many rows near the limit, so that small updates keep 8 bits. With that condition the two rounds took 1.7 and 2.0 s.
The first two rounds have no prediction, and still take 10 to 14 s.

## Serial steps

None of these was timed by itself, because they matter only with many machines.

- Reads of accumulators go in batches. A shard of a further pass is a few KB, and each had its own call.
- Sums start when the last batch or part is assigned. Each pass used to end with a barrier and a round trip through the gateways and the primary.
- The rows of a further pass are broadcast with their zeros run-length encoded. They took 500 KB for each worker.
- A worker with at most half the median speed adds no sums for others.
- On 80 machines, half of the rounds had two further passes. The probable cause was that an owner exchanged its shards in two waves of 8, more than the
  primary's 2 s apart. An owner now exchanges 16 at once, and the primary waits as long as the sums have taken.

These were considered and not built. Their figures are estimates.

| Design | Why not |
|---|---|
| Fewer bytes in the reduce | An accumulator is pseudorandom. Sending and receiving 160 MB at 8 ms each is a floor of 2.6 s on one core. |
| Compressed serving rows | The mantissas have about 7 bits of entropy, and with roles most workers load no table. |
| Keeping the opened keys for the widened pass | It saves 0.3 s of CPU for 800 uploads, and takes up to 400 MB. |
| Keeping only the opened secret shares | A further pass verifies no signature, and HPKE is about a fifth of opening an upload again. |
| A widened pass for each half of the shards, beside the reduce | It opens every upload twice, on a core that is already full. |
| A blob of widths in the version's record | Owners already compare each accumulator's widths with the verified shard, so a neighbor's copy is enough. |

## Memory

The second accumulator is needed from a seal to its publication, and the second table from then until the version is served. They now share
one mapping. Unmapping each would be simpler, but new pages cost about 2 s for each GiB here.

| Build, saturated | Largest worker, MiB |
|---|---|
| Before | 1,404 |
| A total is dropped once both operators have it | 1,316 |
| The shared mapping, checks that reuse a round's layout, and no stored total for an unchanged row | 1,028 |

| Final build, on 16 to 20 CPUs | Largest worker, MiB |
|---|---|
| `awkward-2m.toml`, which showed no fault | 1,244 |
| `memory-2m.toml`, which had 2,110 | 1,394 |
| The same with the limits that a worker derives from 1,210 MiB | 1,278 |
| 20,000,000 rows, one worker for each operator, 3,000 phones a round, stopped before the checks | 9,091 |

The third line exceeded what the check at the start required, so that now requires 1,402 MiB. The limit on relayed requests now follows the memory too.

The last line misses 8 GiB. The worker had 7,392 MiB until the first publication, in which it owned every shard. `memory-20m.toml` has two workers, and needed
more memory than the machine had free. A checked run with 600 phones a round had 9,153 MiB.

## The operators' noise

In `noise-2m.toml`, sampling took 80 core-seconds of a profile, for 6 passes over all rows by both operators. That is 13 core-seconds for a
round, and 27 for each of the first two, whose rows all go through a widened pass. The last round took 28.9 core-seconds with noise and 15.4 without, which agrees.
Wide rows took the largest worker to 1,720 MiB.

## The rules and the log in 0.5.0

A publication runs while the next round takes uploads, on the same cores (`worker/compute/`).

| The worker | Its share of a publication |
|---|---|
| Has gaps between its passes and scans | Starts each step in a gap. A running step can delay a request, and the publication takes longer. |
| Is more than 95% busy with passes and scans | Goes ahead of them. Requests queue in any case, and two unpublished rounds would stop all uploads. |
| Has a [role](../docs/design/architecture.md#roles) | Always goes ahead of them, because every sum waits for the slowest of many workers. |

For each publication the primary logs `the phases of a publication`, with the start of each phase in milliseconds.

| Phase | What the publication waits for |
|---|---|
| `Assignment` | A batch of uploads has no worker yet. |
| `FirstPass` | A batch is not yet evaluated. |
| `Sums` | The totals of the last pass are added up and exchanged, and the verified shards are built. |
| `Requests` | Some shards need a further pass, and wait for the totals of the others. |
| `WidenedPass`, `ReplicatedPass` | That pass is evaluated. |
| `Attestation` | Every shard is built. The copies and the other operator remain. |

Each worker logs `the steps of this worker's builds`, with the times at which the first and the last of its shards got their own total, the other operator's and their copies.
It also logs the duration of each part of a further pass, and the kernel's share of it.
