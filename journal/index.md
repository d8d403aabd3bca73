# The index

## Problem

`recommend` needed the app's candidates, at one fetch for each 300. A top 10 from 2,000,000 rows had to fit in 2 fetches, 600 KB and 50 ms of server time,
plus 1 MB of public data, and keep 95% of an exhaustive scan's NDCG, also outside the most popular 1%.

Figures are NDCG@10 for 2,000 listeners on 200 rotated copies of the Million Song Dataset's model: over all tracks, with no hit in the head, and with the head
excluded. The exhaustive scan has 0.0887, 0.0530 and 0.0764. The choices were made on the test file; `docs/reference/index.md` has the final figures, for more listeners.

## Retrieval

A NumPy prototype had 72-byte records, 8,000 public tracks and 4,096 centroids. The product starts from 4 bits for a component, or 40 bytes. At 10,000 rows
that changed the NDCG by +0.1% and -0.4%, and it nearly doubles what a fetch and the public part hold.

| Centroids, public tracks | k-means: samples for each centroid, iterations, groups searched | Priority of a page | NDCG@10 |
|---|---|---|---|
| 4,096, 14,000 | 32, 6, 6 | `length * total^(1/8)` | 0.0773, 0.0404, 0.0609 |
| | | The power 2/8 | 0.0800, 0.0437, 0.0659 |
| | | 3/8 | 0.0815, 0.0461, 0.0677 |
| | | 3/8, and each track's weight normalized over the clusters | 0.0821, 0.0468, 0.0691 |
| | | The same, with 600 pages | 0.0830, 0.0477, 0.0710 |
| | 32, 12, 24 | The same, with 300 pages | 0.0845, 0.0496, 0.0739 |
| 16,384, 4,000 | 20, 6, 6 | | 0.0860, 0.0521, 0.0771 |
| 16,384, 4,500 | 16, 3, 4 | | 0.0850, 0.0505, 0.0732 |
| | | The power 4/8 | 0.0858, 0.0517, 0.0747 |

The product has the power 4/8, and 20, 4 and 5. The first guess was that the pages were too few, and a wider answer without Merkle paths was planned, which would have doubled them.
Twice the pages gained 1 to 3%, and four times the centroids 5 to 12%. So the fetch kernel and its verification are unchanged, and one key is evaluated on 7 tables.

What gained nothing: a factor for the cosine between a centroid and the taste; the 16th power of the cosine; 200 or 2,000 candidates in the second stage. Sampling for k-means by
the fourth power of the length equals uniform sampling here. It is kept for catalogs whose tracks mostly have one or two raters, which this one does not model.

A flat search of 16,384 centroids is 21 times the products of a search of 5 groups in 128. The scale of every paged track would be 4,096 more products for each row,
five times the whole search, so the phone computes those of its 4,200, after its last request.

## The listener's own tracks

A second table with a record for each row would have doubled the index's memory. The phone instead fetches its rows from the model, which needs no server code, and encodes
them with the index's Gram matrix. They can be an epoch newer than the index. After a restore they may be unrelated to it, so the record has the `change_count`.

## Agreement and storage

| Option | Verdict |
|---|---|
| Blobs, a task in the scheduler, and an entry in the ledger | It would store, repair and retain what can be recomputed in 22 s, and give the ledger's rules a new case. |
| Every serving worker builds it | A restarted worker still needs a copy, because the version's serving shards are gone after two rounds. |
| One builder in each operator, signatures by the receipt keys, and copies from memory | Chosen. Two builders can never sign different indexes of one version, so no election is needed. |

A build first copies the serving table, because holding it would keep the version after the next from loading. The pause of 20 times a build's duration bounds the cost
whatever the epoch is: 5% of one core in each operator. The first build, of a catalog without raters, took 4.8 s at 2,000,000 rows, and that of a trained one 22 s.

## Left open

The centroids are limited by the public part, so at 30,000,000 rows a cluster has 1,800 tracks and recall will fall. A pointer to its neighbors' pages in each track's row
would remove that limit, at the cost of a neighbor graph. A track that is seeded without raters needs a prior before the pages can hold it.

## An index's life on the workers in 0.5.0

| Step | What happens |
|---|---|
| It is due | When there is none, after a [co-signed change](../docs/design/changes.md) or an addition or removal of tracks, and otherwise after `rounds_per_epoch` rounds, or a quarter of the last index's version if that is less. |
| Build | The leader's serving worker with the lowest ID and one helper worker each gather the entries, from a copy of one serving table of each [range](../docs/design/architecture.md#ranges), and build at a niceness of 10. The leader's then pauses for about 20 times the CPU time of that, and at least 5 s, unless a change comes. |
| Co-sign | The helper's worker signs the leader's record if it has built the same one. Both use their receipt keys. |
| Copy | A worker holds its range's share of the 7 planes. The builder has one worker of each range copy them. Every serving worker asks up to three neighbors of its range for a newer index: twice a second while one is due, and otherwise every 10 s. It verifies each chunk against the record. |
| Replace | The previous index stays for 90 s, or until the next build or copy. A refresh that outlasts it starts again. |
