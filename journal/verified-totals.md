# Narrow, verified totals and evaluation on arrival

[docs/design/totals.md](../docs/design/totals.md) describes the result. This file records why it has that form. Unless noted, each figure is one run of
`saturated-2m.toml` with 10,000 phones a round, on a Zen 5 with 32 virtual CPUs that ran nothing else, with the data on tmpfs.

## Three passes

A failed checksum has three possible causes, and an overflow is by far the most common. So the second pass is a plain one at a greater width,
and only what fails again is computed twice. Voting on every further pass would double the cost of a pass that nearly every round has.

A further pass recomputes all bits of its rows, although the first pass has their low bytes. Reusing those would keep a hardware error in
them, and the tree expansion and the reading of the uploads cost more than the leaves of so few rows.

Carries above a row's width are erased before a total leaves the operator. A total that kept them would be a sum of small numbers, which
the other operator could compare with its own shares.

## The predictor

A simulation of Zipf-distributed rows with Gaussian lanes compared thresholds for widening a row. The cost is flat around its minimum, so the
constants were not tuned further. At 200,000 phones a round, 6 to 7% of the rows then have 16 bits and about 0.2% fail the first pass. Smaller
rounds with a scaled deviation are harder, because one upload can overflow a row that had none before: about 1% of the rows fail at 20,000 phones, and 6% at 4,000.
Benchmarks with small rounds therefore understate the gain.

The history is in the serving table, whose hash both operators sign. No further agreement between the operators is needed, and a new worker has the
history as soon as it has the table.

## Evaluation on arrival

The check and the evaluation share their tree expansion, which saves about 0.9 ns of 4.5 for each row on one thread. An upload that lands in
another round than predicted costs three evaluations, and one that is checked first and added later costs about 1.2. So the primary stops evaluation on
arrival shortly before a seal. In the cluster, 94% of the uploads were evaluated on arrival, and one run had no subtraction and another 84 in 80,000 evaluations.

The relay became two calls, so that both operators evaluate at the same time. With one call, the ack would wait for two passes in sequence.

## Each change by itself

| Build | Published updates/s/server core | Seal to publication, s | Largest worker, MiB |
|---|---|---|---|
| 0.2.2, with 3,000 phones a round | 12.3 | 9.8 | 2,279 |
| Narrow evaluation on arrival, with the authenticated fetch | 23.9 | 12.3 | about 1,900 |
| Publication on its own threads | 25.3 | 6.2 | about 1,900 |

These rates are between the second and the third publication. The earlier of those is late, because the first rounds have large widened passes, so
the new builds' rates are too high. They compare builds with each other, and [docs/reference/performance.md](../docs/reference/performance.md) has the figures from a later window.

A publication is a chain of short steps. On the threads of the first pass, each step waited for a whole batch of 32 uploads.

## More sessions, and where the time goes

With the fetch prefetching and the new allocator, 1,024 sessions in progress gave 26.3 updates/s/server core and 2,048 gave 27.3, in the same window as above. The
upload p99 rose from 2.4 to 4.5 s and the largest worker from 1,547 to 1,720 MiB, so larger batches are not worth their queue. In the second run, the workers' threads took these
shares of the CPU time: first pass 54%, I/O 18%, scans 14%, publication 8%, and opening requests 5%.

The slowest requests are those that overlap a publication. [publication.md](publication.md) has the causes.

## A needless cordon

In three runs on an overloaded machine, a healthy worker was cordoned for `slow_evaluation` for 4 to 12 s. The first measured pass alone set a worker's rate, so one
preempted pass could be the whole evidence. A rate now needs three passes. The cause comes from reading the code: the cordon was not reproduced before or after the change.

## A stall that an independent check found

A part of a further pass was first named by its index. A new primary divides a pass differently, and took a result that the former primary
had ordered for its own part with that index. The total then never matched the list, so nothing wrong was published, but nothing was published at
all. A part is now named by the multiset hash of its uploads, which is also compared at every read.

## The rules in 0.5.0

| The upload | The worker then |
|---|---|
| Enters the predicted round | Has nothing left to do. |
| Enters another round | Subtracts it from one accumulator and adds it to the other. |
| Fails a check, is a duplicate, or is in no block after 10 s | Subtracts it. |
| Arrives while the open round is nearly full, or before the round's widths are known | Only checks it, and adds it once its round is known. |

## Widths and the exchange in 0.5.0

In a catalog of up to 262,144 rows, a whole shard gets at least 16 bits once an eighth of its rows have come near the limit of 8.
At that size the wider rows cost less than the further pass that they save.

A worker that only evaluates has no serving table, and reads the widths of its range from a worker that has one. The owner of each shard compares every
accumulator's widths with the verified serving shard. If they differ, the whole shard goes through a further pass.

An owner asks the other operator's owner for its total. It moves on to the next worker after 3 s of failures, and skips each
worker to which [no route works](../docs/design/architecture.md#partial-failures).
