# Independent test of the changing catalog, ranges and deltas

The tester is a language model that wrote none of the code. **No human has tested it.** It followed the documents, on real processes, and read source only to explain what it saw.
It ran one lightly optimized build from before 5dd94379, so **no later commit was tested, including the fixes below**. The machine was overloaded, and no time was judged.

No run broke P1 to P4.

## The promises

| Source | Promise | Test |
|---|---|---|
| P0 | Neither operator learns rows or values. | None |
| P1 | An acked upload is applied once, in the round of its ack. A malformed, one-sided or rejected one is in no list. | Records |
| P2 | The lists and models are equal at both operators, each version is the exact sum, and none rolls back. | Records |
| P3 | A fetch has the rows of one version, and no phone goes back. | Records |
| P4 | No ack lies inside an outage, and rounds pause. | Records |
| A growth | Its round has no uploads and appends zeros. The deployment and the audit chain stay. It is refused for a lack of memory or disk, with both figures. | Records, by hand |
| An addition or a removal | It needs only the leader, survives a failover, and is safe to repeat. Bad input changes nothing. | By hand |
| A removal | The track is in no recommendation. | None |
| Ranges, deltas, compact keys | They change no result. Every retained version outlasts the loss of disks. | Records, by hand |

## Recorded simulations

A separate NumPy checker recomputed every version and every fetch from the plaintext updates. It reported each of 4 planted errors: a lane, a list, a fetch's checksum and an ack's round.
Twelve runs passed both it and the simulator's own checks, with 4,920 published uploads, 6,428 fetches, 75 faults and 20 growths. None of the 140 attempts inside an outage was acked.
A thirteenth ended with finding 1. Every run had one-sided, duplicate, late and malformed phones, and lost acks.

| Rows | `min_range_count` | Source | Faults |
|---|---|---|---|
| 131,073 to 141,234 | 2 | uniform | The leader's primary killed in the growth, a kill, a wipe |
| 70,000 to 75,000 to 135,000 | 1 | rule | The helper's power lost in the growth, all its workers wiped |
| 120,000 to 200,000, on 780 MB | 1 | gaussian | A restore, a wipe in the growth, the helper cut off |
| 65,000 to 65,537 to 90,000 | 3 | uniform, compact | The leader's power lost, its primary paused, a corrupt disk |
| 140,000 to 150,001 | 2 | rule | All leader workers wiped, the primary killed, all helper workers restored |
| 196,700 to 200,000 | 3 | ranking | The helper's primary killed, a restore, all leader workers' power lost |
| 131,072 | 2 | ranking, compact | A wipe during a build, the helper's power lost, a restore |
| 70,000 to 70,001 | 1 | uniform | Two corrupt disks, all leader workers restored, a wipe |
| 131,072 to 196,608 | 2 | uniform | The helper's primary killed, a wipe, a permanent kill |
| 3,100 to 66,000 in 4 steps | 3 | rule | Two power losses and two wipes, one at each growth |
| 3,100 to 9,000 in 3 steps, twice | 3 | uniform; rule | 16 and 28 random faults |

## By hand

- **One range, under load.** 70,000 rows grew to 140,000, with 8 additions and 2 removals. Primaries were killed 6 times, during or just after those commands. Each repeated command changed nothing,
  and two concurrent commands with one file got the same rows. `duet check` passed on 280 uploads, and so did `duet audit`. By the tester's mistake the helper had no quorum for about 100 s of that run, and an addition that was interrupted then succeeded when repeated.
- **Deltas.** 94% of a worker's shard files were under 200 KB, and those that were listed had a few hundred bytes. Exports of 10 versions of both sizes were identical at both operators: at first,
  after one worker of each was wiped, and after all the helper's workers were wiped.
- **Two ranges, under load.** A growth from 70,000 to 200,000 rows raised the ranges from 1 to 2 while the helper's primary was killed. 100,000 float16 seeds were added while a worker was wiped,
  and rows on both sides of the sections' bounds were removed while the leader's primary was killed. `duet check` passed on 200 uploads, and so did `duet audit`.
- **Bad input.** 29 bad commands each failed with an error that named the cause, and the cluster stayed at version 0. They had NaN, infinity, wrong shapes and types, a truncated file, an unknown tensor, too many tracks,
  bad row lists, the helper's configuration, a smaller catalog and too little disk. A simulation's growth beyond the workers' memory was refused with both figures.
- **Other changes.** A growth could be withdrawn, and was published during a pause. The helper's pause refused an addition. A lower `assigned_rows` gave no row out twice. After an abandonment, a repeated removal was applied again.
- **From 0.4.0.** A deployment with 70,000 rows and 60 uploads opened, and its export had the same values. It grew to 135,000 rows, had 40 tracks added and 7 removed, and published 120 more uploads.
  `duet check` passed on the last 60, and `duet audit` continued from the checkpoint that 0.4.0 had written.

## Findings

| | Finding | State |
|---|---|---|
| 1 | With `compact = true` and a growth, the simulator ended with `the request has 31609 bytes, expected 148459`, in 2 of 4 runs. It sealed a key of the fetched geometry for the latest one. | Changed in c2d347c2 |
| 2 | An addition on a healthy cluster made workers log `no worker has a readable copy` and `reconstructed a blob from damaged copies`. No result was wrong. | Changed in 1110c0d8 |
| 3 | Two batches of equally many tracks without seeds are the same file of zeros. The second `duet catalog add` succeeds and prints the first one's rows, so an app can map two tracks to one row. | Fixed: a file without seeds gets new rows each time, unless `--batch-id` names its batch. Refusing a repeated file would not have separated two concurrent commands. The test is `batches_with_equal_files_get_distinct_rows`. |
| 4 | A restore of a version before an addition erases its seeds. The rows stay assigned, and repeating the addition does nothing. A restore of a later version brings them back. | [Fixed](adding-and-removing-tracks.md#restores-and-later-seeds) |
| 5 | `section_rows` must be at least 1,024, and at least 65,536 from 65,536 rows on. The error says so, but the scenario's documentation did not. | Now [documented](../docs/reference/simulation.md) |
| 6 | In a young model under the ranking rule, an exported seed is only near the file's embedding: the median cosine of a file was 0.89 to 0.998. | An observation |
| 7 | A scenario whose growth is refused for memory fails only after about a minute. | An observation |

## Not tested

P0; recommendations, the index and a phone's view of a removed or seeded track; the SDK's bindings; differential privacy; `duet model import` and `duet plan`;
operators with different numbers of ranges; more than 200,000 rows; separate machines; and any time or memory target. The runs by hand were checked by the project's commands, not by the NumPy checker.
