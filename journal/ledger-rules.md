# Versioned rules, the ledger's time, and retention

## Problem

A coordinator executes its log again at every start, and 0.2.2 discarded a command's error while it did. With one field added to the
state hash, a restart turned version 3 into version 0, lost seven acked uploads and co-signed another version 1. Serving shards, a
minimum round size and retention by time all change execution, so this had to be fixed first.

## Telling a divergence from a command that always failed

A log of 0.2.2 holds commands that failed when they were new: a commit that was repeated after a lost answer, and anything that a
deviating leader sent to the helper. Stopping at every error would let the leader stop the helper for good with one bad proposal.

| Option | Outcome |
|---|---|
| Log a confirmation after each appended block | It costs a fourth Raft commit for each block, and the last block is signed before its confirmation exists. Not built. |
| Infer it from later entries: a proposal two blocks ahead shows that the one between was signed | It needs no change of format, but misses the last block. Used for format 1. |
| Validate before logging, so that only a lost race can fail a logged command | Chosen. The helper's primary keeps the validated block, so it still executes each block once. |

A commit now holds the whole co-signed header. In format 1 it held only the signature, which does not say which block it is for. There
a commit that fails is harmless if its signature is one that the replay has already seen, and otherwise the next entries decide. If only the
very last block diverges, the replica [goes on from the block before it](bugs/inexact-replay-of-format-1.md).

A restored snapshot is checked against its head's signatures, the running hashes and the records' hash chain. Checking each record's
signatures too was the first plan, but that takes about 50 s for 434,000 records, against 0.4 to 0.8 s for the whole restore.

The first recording of rules 1 had no upload that failed its check, so it could not have noticed the change of that verdict. It was recorded
again. The recording of rules 2 spans less than an hour, so a pinned state hash covers hours and days. Five deliberate changes of the
rules (the state hash, the verdict in each direction, the open epochs, the length of an hour) each fail a test.

A leader could avoid the new rules by sending rules 1 for ever. The helper cannot refuse rules 1 outright, because one such block may be
pending at the upgrade. It accepts one for each of its terms, and a chain that has seen rules 2 executes everything under them.

## Time

Timestamps in blocks would make deletion depend on a wall clock, and a clock that jumps a year ahead would delete every list. Epochs
already count time on a monotonic clock, but the leader alone advanced them: at 20 blocks a second, 30 days pass in 3.6 hours. The helper
therefore delays an epoch that comes within 9.99 s of the last.

With the leader's old timer, which restarted when it proposed the block, each delay would have shortened the next epoch, and a clock that
is only slightly fast would have ended up stalling the ledger all the time. The timer now restarts when the epoch is co-signed. In a test of 1,000 s, a leader whose
clock is 0.09% fast is never delayed, and one whose clock is a million times too fast gains at most one epoch.

## The minimum size of a round

| "Recent size" | How far a leader gets |
|---|---|
| The previous round | From 200,000 to 1,000 in 4 rounds |
| The median of the last 16 rounds | The same in about 36 rounds |
| The largest round of the last week | To 1,000 at once, after a week in which it seals nothing |
| The largest round, less an eighth for each whole day | To 50,000 at once, and to 1,000 after 30 days. Chosen. |

The price is that one exceptionally large round raises the minimum for days. `round_size` bounds that round, and rounds only get longer. A mean
would be gentler, but small rounds would dilute it within a day.

Development is a `min_round_size` below 1,000. That already needs `allow_unsafe_settings`, and it is in the deployment ID, so both operators
agree on it and no parameter is added.

## Thirty days of short rounds

In 0.2.2 a list was garbage when its record was absent. An operator that adopted a checkpoint thus deleted whatever the other had left out.
Garbage now follows from the co-signed hour marks and the operator's own policy. That also allows a checkpoint to be short.

`examples/long_history.rs` in `duet-control` executed 440,000 rounds at 2,000,000 rows, which left 450,033 required blobs. The machine was an AMD EPYC
with a load of about 100 on 32 cores. The scans were timed alternately.

| Change | Before | After |
|---|---|---|
| A scan examines old versions in windows: median of each run, ms | 181, 168, 165 | 3.6, 3.4, 6.5 |
| The same: longest of each run, ms | 657, 356, 574 | 5.8, 8.1, 8.0 |
| A checkpoint has 256 records, and the rest follow in the background: MB | 194 | 0.64 |

A scan is due every 200 ms, so the full scan would have taken most of the primary's core. The full checkpoint, with 51 MB of lists from full rounds,
would have come within 3% of the largest Raft command. Publication costs 0.56 ms on average over all the rounds, and 0.55 to 0.62 ms at the end, because
pruning touches only what it removes.

The records stay in the snapshot, at 450 bytes each. Omitting the fields that can be derived would save about a fifth. Moving old records into
blobs on the workers would remove the cost, and is the next step if rounds get much shorter than 6 s.

Hourly and daily models are counted and not timed, so a deployment that stands idle keeps them. 24 and 7 give a day to notice damage at fine
grain and a week at coarse grain, for 36 GB at 2,000,000 rows. Thirty daily models would take 25 GB more.

## The rules in 0.5.0

The primary validates a command before it logs it, and logs one at a time. A logged command can then fail only because another one got ahead of it. Any
other failure, or a snapshot that does not match its co-signed header, stops the coordinator before it can order a deletion.

The ledger's time is its epoch, and 361 epochs make an hour. The leader starts an epoch 10 s after the previous one was
co-signed, and the helper delays any that comes within 9.99 s on its own monotonic clock (`time.rs`). The co-signed state marks the
first version of each hour. It also holds the [retention](../docs/reference/configuration.md#retention) and the versions that earlier values of it have left,
so every ledger derives the same retained models and lists (`chain/retention/`). Only an [abandonment](../docs/design/changes.md#an-abandonment) (`chain/abandonment.rs`) deletes anything else: a retained record or file that no running
node has is **unavailable**, and is repaired when a copy returns. An upgraded chain gets its retention from one block that holds both operators' earlier ones (`coordinator/retention.rs`).

An adopted state holds the latest 256 records and those of the retained models. The primary copies older records from the other operator before its first block,
and any manifests and operator updates that it lacks afterwards (`coordinator/backfill.rs`).
Every worker also stores the latest record and manifest, for an export from an old ledger (`worker/model_record.rs`).
Up to 16 workers store every retained record, for gaps that neither ledger can fill (`worker/record_pages.rs`).
Each scan of the scheduler examines the blobs of the latest 2,048 to 4,096 versions, and of 2,048
older versions in turn (`scheduler/archive.rs`).

## The costs of a long history, in 0.3.0

| Operation | Cost |
|---|---|
| Publishing a version, on both ledgers together | 0.6 ms |
| A scan of the scheduler, median | 6.5 ms |
| A scan of the scheduler, longest of 200 | 8.1 ms |
| Taking in the registrations of all 8 workers | 0.7 s |
| Size of a snapshot | 194 MB |
| Capturing a snapshot, during which no block is applied | 30 ms |
| Decoding, verifying and restoring a snapshot | 0.8 s |
| Size of the checkpoint that the other operator adopts | 0.64 MB |
| Verifying the older records after an adoption, in the background | 63 s |
