# Operator updates and co-signed changes

## The problem

One hostile upload took the test RMSE on goodbooks from 0.829 to 1.465, and nothing could take it out again: a version was its predecessor
plus the uploads, and the parameters were fixed by the deployment ID. The guard needs to subtract a round's change, and administrators need to
undo a bad app release and to follow a growing population. Acks must keep their meaning, no small round may be opened, and an honest round
must not get slower.

The options below were compared by reasoning. Only the chosen ones were built.

## Where an update is added

| Option | Why not, or why |
|---|---|
| As a key, through the upload path | A key has 304 rows, so a whole model takes 6,600 keys, and each costs a full evaluation to hide values that are public. |
| Into one operator's total | It would have to fit the predicted widths and the checksum, and the guard could no longer see the phones' sum alone. |
| In the shard's build (chosen) | The builder already holds the rows. Both operators build every shard and compare hashes, which also covers memory errors. |

The rows are blobs on the workers, one for each shard, and the ledger holds their hashes. A whole model has 552 MB of parts, which no Raft entry should carry.

## A reversal

The first idea was to let a primary propose a reversal in a block. That needs a queue, deduplication across primaries, and a way to tell the guard which
of its findings have been applied. The round would also depend on timing, so `duet train` on a cluster would differ from `--plaintext`. As an output
of version N's build and a fixed input of version N + 1's, a reversal needs none of that.

Most shards have no part, and a new primary knows only the names of the stored blobs. It must tell "no part" from "a part that is lost or not
yet reported". An empty blob for every shard would add 512 synced files to each honest round, on top of 1,024. Events from the builders die with the primary. So the serving
shard's name has one bit that says whether there is a part.

## A restore

A difference does not work as the thing to approve. Two administrators run the command at different times, so they would compute it from different
versions, and it would be stale when applied. They approve the values instead, and the difference follows from the preceding version.

Sharing a round with uploads would have been the same code, but the result would be the approved values plus a round of the bad release's updates, and no
version would equal the source. A round of its own costs one publication, and also gives parameter changes their boundary: no round has uploads under two sets of size limits.

An ack names its round, and round N makes version N + 1, so no version can be put in front of an open round that has uploads. Publishing the restore and
dropping those uploads would break P1. Opening them would break P0. The change therefore waits for the minimum size, and `duet status` says so.

## Approvals

Approvals as entries of the chain would make the helper's withdrawal depend on the leader, who writes the blocks. A check at the helper before it
co-signs would let it refuse a block that the leader cannot take back, which stops the ledger. So an approval is a setting of one operator, and the helper signs a
statement that expires with the epoch and that the execution rules verify.

## Wrong guesses

- The hashes of the updates first went to phones with the record, up to 76 bytes in a round with reversals, when a session had 150 bytes to spare. A fetch
  response now folds them and the serving hash into the model hash, which saves 32 bytes. Changed parameters add 41.
- A record can be folded without changing its hash, so that old SDKs can verify it. That would have let the leader hide new parameters from a phone, although
  both signatures hold. The helper's mask now depends on them.
- A restore first took a version's rows as they were published. A version with marks still holds the hostile values, so restoring it made them permanent and
  unmarked. Exports and restores now apply the version's reversal, which is retained with its model.
