# Versions that cost only their changed rows

## The problem

Every version was stored whole: 272 bytes a row, and 80 more with the guard's state for the serving shard. At 30,000,000 rows the default 33 models take 269 GB for each copy, and a
round writes 21 GB in each operator, whatever has changed. Every worker also kept three whole versions free, 32 GB, however many workers shared them.

The targets: 33 models in at most 3 times the size of one if a tenth of the rows changes in a day, and writes and traffic that follow the changed rows.

## The options

Sizes are in models for each copy, for 200 rounds a day. A changed row's differences take about a fifth of its bytes. The **hot** workload changes the same tenth of the rows in
every round, and the **rolling** one changes each row of another tenth once a day. Only the last option was built. The others' figures are arithmetic.

| Option | Hot | Rolling | Why not |
|---|---|---|---|
| Whole files | 33 | 33 | |
| Share unchanged shards | 33 | 33 | Popular rows are spread over all shards. |
| A co-signed base, and one cumulative delta of new values | 4.3 | about 9 | Misses the target. The rolling deltas grow until the next base, and each base lives for a week. |
| The same with compressed differences | 1.7 | 4 to 6 | Both operators must encode bit for bit alike for good, which excludes a library. Manifests, records, the garbage rule, abandonment and audits all change. |
| **Deltas as each worker's own encoding, in chains** | **1.77** | **1.22** | |

The chosen design is that of Git's packs: a blob keeps its name and the hash of its whole bytes, and only its file or its message is a delta. The ledger, `model_hash`, the garbage
rule and every released format stay as they are, and files of 0.4.0 are valid bases. Any mistake in a delta is a damaged copy, for which there already is a repair.

## Measurements

`store/delta_tests.rs` runs 1,800 rounds of one shard of 200 rows under the default retention, with differences uniform in -8 to 8.

| | Hot | Rolling |
|---|---|---|
| The most that was stored, in models | 1.77 | 1.22 |
| Written in a round, merges included, in models | 0.038 | 0.007 |

One `duet simulate` under the ranking rule, with 200,000 rows, rounds of 40 phones and 3 workers, passed every check. These are the files of one operator, with both copies:

| | Whole | As deltas |
|---|---|---|
| A version's shards | 108.8 MB | 0.28 to 0.30 MB |
| Its serving shards | 38.6 MB | 0.8 MB |

Serving shards were whole up to version 3, because every row's width history changes in a deployment's first rounds. With whole serving shards as bases, the totals above grow by about 0.4.

The commit with deltas (`54251151`) and its parent ran alternately three times on 32 idle CPUs of an AMD EPYC, under the ranking rule and without link-time optimization. Every check passed.
Cells are the median and the range, over three steady rounds. Few rows change in the first workload, and most in the second.

| | 2,000,000 rows, rounds of 1,500: before | After | 200,000 rows, rounds of 4,000: before | After |
|---|---|---|---|---|
| Updates a second | 183 (176 to 195) | 206 (202 to 212) | 766 (745 to 935) | 785 (783 to 786) |
| Updates a CPU-second | 9.1 (8.4 to 9.5) | **8.1** (8.0 to 8.1) | 49.1 (47.0 to 58.4) | 49.1 (49.1 to 50.0) |
| Seal to publication, median, s | 7.6 (6.5 to 8.8) | 8.1 (7.3 to 8.8) | 2.3 (2.3 to 2.3) | 2.4 (2.0 to 2.5) |

So small rounds are 13% faster, and take 12% more CPU time, about 20 s a round. [A profile](profiles-of-modes-and-commands.md#the-servers) shows mostly reads. Each copy decodes its chain to verify a delta, and so does every other read of the shard.

A run with 1,000,000 rows and two ranges also passed, while one worker's files were all corrupted, one lost power and one was wiped.

## Decisions inside it

- **More than half of the rows changed: whole.** That is the benchmark at 2,000,000 rows. Its only new work is a comparison that stops at the first differing lane of each row, and after half of the rows.
- **Zstandard on byte planes of zigzag differences.** Bit packing would be faster, but the guard's state needs a compressor anyway: it has 16 bytes a row, in arrays whose offsets move between
  versions. It is compressed with the base's as a prefix.
- **Lazy merges.** Rewriting a deleted base's dependent at once would write every serving shard whole in each round, since only two versions are kept. A deleted file therefore stays as a base, and is
  merged geometrically.
- **The base is in the file's header, not in its name.** With names, a rebase is a write and a removal, and a loss of power can leave two files of one blob, the older of which may be the damaged one.
  One name and an atomic replacement have no such state. The price is a read of 128 bytes for each file after a start.
- **Fixed holders.** Second copies went to a random neighbor, which would almost never have the base. They now follow `rank_shard_holders`. Owners are still `index % workers`, so a new number of workers
  costs one more whole model. Rendezvous hashing would avoid that, but the busiest of 56 workers would own about 16 shards and not 9, in every publication.
- **Not below 65,536 rows.** Such a model has under 18 MB, and independent files are worth more than the space.

## What it costs

The versions of a shard on one disk fail together. Losing a base on all four disks loses its dependents too, where an abandonment could return to an older version before. Reconstruction from
damaged copies works file by file along the chain, for which each delta ends with its own hash. A first draft combined the decoded copies instead, which cannot work: one flipped bit spoils the rest of a compressed block.

## What failed

The store's property test, with concurrent writes, deletions, merges, errors and losses of power, found one bug at its eighth seed. A removal that failed after it had taken effect left the file
listed as a valid base, and a delta that had been verified just before was then written against it. Any failed operation now makes a file's encoding unknown. 3,000 seeds then passed, and so did
60 seeds of the cluster's simulation with deltas forced on.

## The reserve

A worker keeps free `min(1, 2 × copy_count / workers)` of three versions, so half of the workers can hold all copies. That is 2.3 GB for each of 56 workers at 30,000,000 rows, and unchanged up to four workers.
It assumes whole files, because any round can change every row. A worker that exhausts its reserve fails its write, and its shards move to others, as before.

## The rules in 0.5.0

- The versions of a shard go to the same workers, and so do its repairs. A worker stores a delta only once it has computed the shard's hash from it and from its own base.
- A worker that lacks the base gets the whole shard, and stores it against the nearest version that it has. A serving worker applies deltas to its previous table.
- A deleted version's file stays while it is a base. Its dependents are merged with it once they have a quarter of its size (`worker/storage/store/family.rs`).
- A version is stored whole if a read would otherwise apply 256 deltas, or five times the shard's rows.
