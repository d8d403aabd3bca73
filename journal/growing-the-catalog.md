# Growing the catalog while rounds run

## The problem

`catalog_rows` was part of the deployment ID, and fixed the keys' permutation, the lengths of requests and the bounds of shards. About 140 places read it or the
catalog that follows from it. A service that adds tracks daily had to reserve rows for years, and every upload paid CPU time for each of them.

## Where the geometry is signed

| Option | Result |
|---|---|
| A new kind of co-signed change and a new field of the record | Not built. It needs its own expiry, its own cover by the helper's mask and its own audit. |
| Two parameter options, so that a growth is a change of the parameters | Chosen. Approval, withdrawal, the round without uploads, the expiry of older uploads and the audit already existed. The ledger gained two checks: the catalog only grows, and a growth does not join a restore. |

## How a worker changes

| Option | Result |
|---|---|
| Pass each version's catalog to every component | The first plan, and not built. The evaluator, the layouts, the challenges, the tables and the index would each hold two geometries, for a change that is rare. |
| Restart the process | Not built. It drops every connection, scans the disk, and the seeded simulation cannot tell it from a crash. |
| Replace the components that depend on the geometry, in the same process | Chosen (`worker/pipeline.rs`). When the growth is published no upload of the old size is unpublished, so they hold nothing of value. A `Deployment` value describes one geometry, and the components needed no change. |

The switch follows the publication and not the seal, so fetches go on if the growth cannot be built. The old components therefore build the new shards. Each old shard goes
through the empty round as usual, and the result is cut anew (`worker/aggregation/growth.rs`), so reversals, widths and the guard need no second code path.

## Requests name their geometry

Two geometries can have requests of one length, and workers switch at different times. A key of the old size that entered a later round could never be summed. An HTTP header would not
reach the helper or a stored segment, and a new field would move the header that old outboxes share. So the number of added rows is XORed into the signed `deployment_id`,
which also lets a worker tell an older request from a newer or a foreign one. A worker also checks no upload for a round of another geometry than its own.

## What a leader could learn

- The SDK refused a row beyond the catalog before any request. A leader that hid a growth would see which phones then fall silent. The error now follows a verified fetch.
- The first version drew the cover again only if service discovery showed the growth. A language model's review found that a leader could show it after the first fetch, so that no
  new row ever got cover. The phone now fetches again until its selection and the fetched version have the same size.

## The pause

The release (`10885db9`) meets the target. In three runs on the machine described below, with link-time optimization and no delay between the operators, the first growth paused uploads for 3.9, 4.0 and 4.0 s,
and the second for 5.1, 5.4 and 4.9 s. Every check passed. A delay of 70 ms was not measured again. The first version missed it, as follows.

The target was 10 s at 2,000,000 rows. `benchmarks/scenarios/growth-2m.toml` ran six times on an idle machine with 32 threads of Zen 3, which both operators' 8 workers and the phones share.
It was a release build without link-time optimization, from before shards were stored as deltas. Every run passed all checks and cordoned no worker.

| Growth | No delay between the operators | 70 ms |
|---|---|---|
| 2,000,000 to 2,060,000 rows, with the same bounds | 7.6, 12.7 and 15.5 s | 11.4, 16.4 and 16.6 s |
| On to 2,500,000 rows, with new bounds | 15.9, 17.6 and 19.3 s | 16.2, 18.5 and 19.5 s |

The pause has three parts: the publication of the preceding round (3 to 11 s), that of the growth (3 to 9 s), and about 2 to 3 s until a new session is acked.
In those runs 1,500 to 3,000 uploads expired.

### Where it goes

The same scenario ran at a quarter of the size: 500,000 rows that grow to 515,000 and 625,000, 5 rounds of 600 phones, 128 sessions and 2 workers an operator, all on 4 hyperthreads of a busy Zen 5.
The logs show up to three publications in a pause, because an earlier sealed round can still wait. Replacing the components and loading the grown table took only 0.5 to 0.7 s.

The growth's own version changes no row, but took as long as a round with uploads or longer. In a profile of two of them, the threads that build shards had 2.4 of 33 and 2.1 of 17 CPU seconds, and the phones and fetches 12.7 and 4.8.
While two sealed rounds wait, sessions are refused at their start. With only the growth left they were admitted again, each expired, and its phone began the next. They are now refused until the growth is published.

| Three runs each, alternating, on tmpfs | Before | After |
|---|---|---|
| The growth's own version | 3.0 to 4.3 s | 1.7 to 2.9 s |
| Expired uploads in a run | 802, 1,075 and 1,162 | 208, 223 and 242 |
| The pause, with the same bounds | 6.5, 9.0 and 9.9 s | 7.1, 7.9 and 8.8 s |
| The pause, with new bounds | 8.5, 8.5 and 11.1 s | 7.4, 7.1 and 7.8 s |

The pause's own gain is within the noise with the same bounds, because the preceding rounds take most of it. Part of the gain is the phones' CPU time, which a real cluster does not pay. The cost is that a recommendation's fetch now waits during that version too.
On a disk that other jobs kept busy, three runs before the change had pauses of 10 to 58 s, nearly all of it while the copies were stored.

Two remedies are untried, and neither is local. The growth could be part of the preceding round's version, which saves one publication. Or the new geometry could accept the keys of the old one for `max_staleness` rounds, which ends the pause.

## Wrong guesses

- The check of disk space read only the file system, so a worker's `max_disk_bytes` did not refuse a growth. Its first test found that.
- `max_ack_gap_seconds` cannot measure the pause, because phones wait in their fetches and no upload waits.
