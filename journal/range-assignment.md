# Ranges of rows: who holds which, and fetches and the index over them

## The problem

A worker needed 448 MiB and 500 bytes for each row of the catalog, 660 under the ranking rule and 2,000 with wide rows. At 30,000,000 rows that is 14, 19 and
56 GiB, however many workers there were. The target is 6 GiB. [Sections](sections.md) let a key be evaluated over a run of rows. This entry is about the rest.

## What a range is

| Option | Decision |
|---|---|
| Fixed rows in the directory | Every growth would need a new assignment at the moment of its publication, and a worker that is one version behind would have rows that are no sections. |
| "Part i of K", whose rows follow from the geometry | Built. The K parts partition every geometry, so nothing has to change together. |

## Choosing K

| Option | Decision |
|---|---|
| An administrator's setting | A growth or a new rule would need a restart first. It remains as a lower bound, `min_range_count`. |
| As many as the workers allow | Each key goes to K workers and waits for the slowest, and small catalogs would get slower. |
| The fewest that fit the smallest worker | Built. |

A worker cannot know K when it starts, so it only refuses to start if it could hold no section. That made a new fault possible: one small worker that joins three large
ones would raise K beyond the workers, and stop the operator. So K suits the most workers that can still cover it, and the primary ends the others. K falls only after 10 minutes,
because a small worker that restarts would otherwise make all reload twice.

A change of K interrupts sessions until every worker has loaded its new range. Keeping the old table meanwhile would need the memory whose lack causes the change.

A worker without a table at first held no lease for its load. In the seeded simulation one with a slow link returned from a cordon, became a range's only worker, and failed every fetch
from then on. A first load now has a lease while its range has no table, and while its worker is cordoned for being late. Other first loads have none, because they delay no fetch.

Roles divide each range on its own, from 8 workers on. With the 4 workers that a range has under wide rows, a split of 2 and 2 would be far from the estimated third that serving takes.

## Fetches

A scan costs about 40 ns a row before its first key, which is 1.2 s at 30,000,000 rows. These figures are estimates for 750 fetches a second, not measurements:

| Option | Scans a second over all rows | Cores of fixed cost in one operator |
|---|---|---|
| Each of 56 combined workers sends its batch of 400 ms to every range | 140 | 168 |
| The same from 17 serving workers | 42 | 51 |
| Each range's worker merges the keys of all senders for 400 ms (built) | 9 to 10 | 11 to 12 |

The sender waits only 100 ms. It sends the opened keys, so a signature and an HPKE share are processed once in an operator. With one range nothing is queued or decoded twice.

## The index

| Option | Decision |
|---|---|
| Sections of the pages | The page key would need its own geometry, and every range would return all 7 planes: K times 340 KB for each refresh. |
| Each range holds some of the 7 planes | Built. Keys and answers are unchanged, and each plane's answer crosses the network once. Beyond 7 ranges a worker's share stops falling. |

The build stays on one worker, because its result must not depend on K, which the operators need not share. The ranges encode their own rows and send 40 bytes for each in
place of 80. The builder permutes those entries into pages in place, where it had a second array. The test of the index's bytes did not change.

A wrong guess: the neighbors' polls would spread a new index. A worker polls only 8 fixed neighbors, so a range might never find the builder, which now names itself to each range.
A plane that both operators lose is another new case, because the builder still has its own. It looks for the other planes every 10 s.

The first test of this took 54 to 138 s on a busy machine. A build at a niceness of 10 had waited 5 s for the processor, and the pause before the next was 20 times that. The pause now has a bound in rows.

## Measurements

`duet simulate` with 4 workers of one thread in each operator, `worker_memory_bytes` of 3,072 MiB, sections of 524,288 rows, and 2 rounds of 64 phones. All processes shared four hyperthreads of a busy
Zen 5 machine, in the test profile, with their disks in memory. Each row is one run, and passed all checks. The times therefore show only how the cost grows.

| Rows | Rule | K | Largest worker, MiB | Server CPU, s | Both rounds, s |
|---|---|---|---|---|---|
| 2,000,000 | Rating | 1 | 1,056 | 124 | 33 |
| 10,000,000 | Rating | 2 | 2,687 | 298 | 59 |
| 20,000,000 | Rating | 4 | **3,148** | 448 | 87 |
| 10,000,000 | Ranking, 1 round | 3 | 2,066 | 217 | 39 |

The run at 20,000,000 rows exceeded its limit by 76 MiB, and the formula by 200. Its ranges were as large as at 10,000,000, so the difference of 460 MiB follows the catalog.
Shards double between the two, to 18 MB, and a worker loads 12 and builds 5 at once. The formula now has 24 shards, which gives 3,305 MiB. That cause was not traced: each worker also
owned twice as many rows' totals. The new formula gives the second run 3 ranges, and refuses the third at that limit.

A later run had 10,000,000 rows in 4 ranges, so each worker owned the same share of its range's totals as in the third. With every row checked and 2 rounds of 32 phones, the largest worker took 1,580 MiB
of the 1,851 that the formula requires. The run at 20,000,000 rows was not repeated, because the shared machine lacked the memory.

With noise, at 2,000,000 rows in 3 ranges, the largest worker had 577 MiB of the 2,263 that it requires. Rounds of 32 phones need few wide rows, so that says little about the limit.

A build of the index over 30,000,000 synthetic rows, alone in a process, peaked at 54 bytes a row, and took 209 s of CPU time. Its clustering took 67 s on four threads.
No cluster of that size ran on this machine.

## The rules in 0.5.0

| Decision | Rule |
|---|---|
| K | The fewest ranges that fit the smallest worker's [memory](../docs/reference/operations.md#memory-and-descriptors), and at least `min_range_count`. A growth or a new rule raises it at once. It falls after 10 minutes, or at once if it exceeds the workers. |
| A new worker | Gets the range with the most rows for each worker. Each range is spread over the zones. |
| A range without an active worker | Takes one from the range that can best spare it. |
| Balance | Every 15 s one worker may move to the busiest range, unless a sealed round is unpublished or batches were repeated in that time. |
| Roles | A range has them from 8 workers on, in an operator that is large enough. |

A worker whose range changes drops its accumulators and loads another table. Sessions wait while all do so, after a change of K. A new primary learns the ranges from the workers.

With several [ranges](../docs/design/architecture.md#ranges), all of this happens once for each range. The worker that has the segment sends it to one worker of every other range, which stores no copy,
and combines their terms of both checks (`worker/ingest/delegation.rs`). They get only each key's root, and the proof stays with that worker. A lost worker's batches are evaluated again only for its range, and a shard is summed only from its range's accumulators.
