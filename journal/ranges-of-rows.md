# Uploads over ranges of rows

## The problem

An evaluating worker held two accumulators, their layouts, the tree's index and the check's weights for the whole catalog, and sent one accumulator in every round. At 30,000,000 rows that is
14 GiB, or 56 GiB with wide rows, and 2.4 GB a round, however many workers there are. Both checks of an upload are linear in the leaves up to their first message, so the leaves can be divided among workers.
[The assignment of ranges](range-assignment.md) is a separate decision.

## Sections, or ranges of positions

The cuckoo bound needs a permutation between rows and tree positions, and a worker can only expand an interval of positions cheaply. Shards are intervals of rows.

| | Ranges of positions, with the old permutation | Sections: rows are permuted only within a power of two of them |
|---|---|---|
| A shard's total | Scattered over the accumulators of all K ranges | In those of one range |
| Reads for one shard, with 40 evaluating workers and K = 5 | 40, each of a fifth of the rows | 8 |
| Loading a table | Every shard is read, or its holder filters it for each range | Only the range's shards, each verified against the manifest's hash |
| A lost worker | Stops the sums of all shards | Stops those of its range |
| A layout | Needs a map from rows to positions, for the whole catalog or computed in each read | Is the old one, with an offset |
| Keys | Unchanged | Unchanged with one section. A deployment gets sections at its next growth. |

Only sections were built. The first column is by design, not measured. It fails on the table: a filtered shard has no hash in the manifest, so every worker would read all 3 GB of serving rows in each round.

## Decisions

| Question | Choice | The alternative, and why not |
|---|---|---|
| Who combines the terms? | The worker that talks to the phone, or that took the relay | The holder of the second copy. That adds a hop, and the terms need no key to combine. |
| What goes to a range's worker? | The segment, which it verifies against the segment's hash, and each key's root | Decoded keys are larger, and have no hash that the ledger knows. The words of a level are shared by all its nodes, so a key cannot be cut by range. |
| Do the messages of the first pass name their range? | No. A worker has one, and commands are ordered. | A stale claim or completion costs only time: a read waits for a complete accumulator, whose multiset hash and rows it tests. |
| What does a change of range keep? | Nothing of the first pass. A further pass names its range, and goes on. | Splitting accumulators would be a second recovery path, for an event that happens at a growth. |
| Who evaluates a further pass? | The workers of its range, which download the segments | Every holder of a segment would read locally, but would index every range that has a failed row, which follows the whole catalog. |
| Who confirms a rejection? | Another worker for each range. The hashes of the terms name the one that erred. | One worker for all ranges would need the whole catalog's tables. |
| Where do the checked rows come from? | Each worker asks one of every other range, once for each version | The challenge's seed is a hash of all of them, so it cannot be derived for one range. |
| How do rates compare? | Each is scaled to a range of the mean size | Ranges can differ by a factor of 3, and half the median rate makes a worker slow. |

## What the tests found

- **A range can have one worker.** A late worker's batches move only within its range, so a stalled one would have stopped the round for good. If all workers of a range are late, one is now cordoned, and another range gives a worker.
- **The second opinion depended on one worker.** In a range of two, the other worker had a slow link, and invalid uploads got no verdict for 15 s. The seeded simulation found it in one of about 250 seeds.
  A worker of another range now computes the terms, with tables that it builds for the purpose and drops.
- The simulation's test for leftover queues counted every open batch once for each range. It now has the same limit for each range.

## On separate machines

**The question.** One machine cannot hold two operators at 30,000,000 rows. Do workers with 4 cores and 6 GiB take that catalog through whole rounds, stay within their memory, and lose only one range's share with a worker?
The smallest cluster that shows it has 18 workers for each operator in 5 ranges. Rounds of 15,000 give each worker about the load that it has among 56.

Zen 5 hyperthreads on shared hosts, 70 ms between the operators, the ranking rule, sections of 524,288 rows, `fleet-30m.toml` with 1,500 sessions in progress, commit `030ee609`. One run, and `duet check` passed. Every worker was combined.

| Round | Updates a second | Seal to publication, s | Fetch p99, s | Upload p99, s |
|---|---|---|---|---|
| 0, with 16 bits | 166 | 36.6 | 24 | 12 |
| 1, with 16 bits | 151 | 43.9 | 33 | 11 |
| 2 | 232 | 11.7 | 24 | 7.1 |
| 3, with a worker of the leader killed at its start | 224 | 18.2 | 15 | 17 |

- The load was a closed loop above the capacity, so the p99 values include the waits of refused phones.
- Round 2 had 1.61 updates a second for each core of a worker. Evaluation took 154 ms of a core for each upload in each operator, which is 5.1 ms for a million rows, and the scans 40 ms.
- The ranges with 3 workers were the limit, because 57 sections and 18 workers do not divide evenly. The helper's workers waited for input for 13% of the time.
- The largest worker took 4.4 GiB, and the fullest disk 3.5 GB. A phone sent 273 KB.
- Sending the segment to 4 other ranges took 777 KB for each update inside each operator. Reading the accumulators took 980 KB, in a period that was mostly the publication of a round with 16 bits.
- No worker changed its range when one was killed.

**Why the first publications took 40 s.** A shard has 65,536 rows, so its totals at 16 bits have 9.4 MB, and a worker's budget for reads was 12 MiB. It read one accumulator at a time, each behind the
queues of two busy workers. The budget now admits 8 calls of any size, which changes nothing up to 2,000,000 rows. In a second run on the same machines, round 0 was published in 17 s instead of 36.6.
That run also had a new pacing of fetches, and took 97 s to fill the round instead of 90.

**One lost worker caused ten moves.** In the second run a worker of the helper and the leader's primary were killed at the seal of round 1, when an accumulator holds the most. Its range repeated the batches and was
the busiest, so the balance gave it a worker. That worker dropped its own accumulator of the sealed round, its former range became the busiest, and so on every 15 s, in both operators. The publication took 97 s,
and the next round filled at 103 updates a second. `duet check` passed. A worker now moves for the balance only while no sealed round is unpublished, and after 15 s without a repeated batch.
Only the scheduler's tests and the seeded simulation have run with that rule. The two workers that remained in the range would still have had to repeat about 5,000 uploads beside the new ones.
