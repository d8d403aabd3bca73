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

## The pause: a miss

The target was 10 s at 2,000,000 rows. `benchmarks/scenarios/growth-2m.toml` ran six times on an idle machine with 32 threads of Zen 3, which both operators' 8 workers and the phones share.
It was a release build without link-time optimization, from before shards were stored as deltas. Every run passed all checks and cordoned no worker.

| Growth | No delay between the operators | 70 ms |
|---|---|---|
| 2,000,000 to 2,060,000 rows, with the same bounds | 7.6, 12.7 and 15.5 s | 11.4, 16.4 and 16.6 s |
| On to 2,500,000 rows, with new bounds | 15.9, 17.6 and 19.3 s | 16.2, 18.5 and 19.5 s |

The pause has three parts: the publication of the preceding round (3 to 11 s), that of the growth (3 to 9 s), and about 2 to 3 s until a new session is acked.
Two remedies are untried. Phones go on fetching during the pause, and 1,500 to 3,000 uploads of a run expired, which competes with the builds. And the growth could be part of the preceding round's version,
which saves one publication.

## Wrong guesses

- The check of disk space read only the file system, so a worker's `max_disk_bytes` did not refuse a growth. Its first test found that.
- `max_ack_gap_seconds` cannot measure the pause, because phones wait in their fetches and no upload waits.
