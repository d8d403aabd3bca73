# Running the range check in the ingest path

## Problem

The algebra of the range check needs one thing from the servers: an upload must meet the same challenge in every attempt. The phone deals the
oblivious transfers once. Under two challenges the helper would send two sets of choices with one mask, and a forger would get a second
chance. A rejection would also stop being final. The challenge includes the public checked rows of the base version, and up to 16 base versions are admissible at once.

## How the checked rows reach a worker

| Option | Why not |
|---|---|
| Each worker derives them from the serving table of the base version | Evaluating workers hold no table, and serving shards are deleted two versions later. After a restart nobody has an older version's rows. |
| A list in the manifest or the ledger | About 125 KB a version at 2,000,000 rows in the hashed state and in every checkpoint, and a new output of each shard's build for the scheduler to collect. |
| A blob of its own | A new kind of blob to place, repair, retain and evict, and a stall of all uploads when it is lost. |
| **The guard's state, which keeps the rows of every admissible period** | Chosen. |

The guard needs that history in any case, to know which rows it must never reverse. Its state is in the serving shards, so it is co-signed, replicated and already
distributed. Evaluating workers get the rows in the message that carries the widths. A period that began under 0.4.0 has no public rows, so nothing is migrated.

Rows change once in 16 versions, so a state holds two or three sets. The first plan also gave a period one secret, on the guess that a pass could
have only one challenge. The kernel takes a challenge for each key, so the secret is that of the base version, and a forger's probes are worth nothing one round later.

The limits come from the parameters of the base version. The primary's status has those of the open round and the version of the last change. They are the same for every
base version that can still enter a round, because a change expires all earlier ones. An older upload is not checked at all: the leader verifies its signature and
asks the ledger for its ID. That also saves the storage and the evaluation of late retries.

## Confirming a rejection

The sparsity check had a second worker repeat each operator's half, given the other's message. That misses one fault: a message that is damaged in the receiver's memory
is passed to the second worker, which confirms the wrong result. For 16 bytes that was unlikely, and the range check's answer has 9.6 KB. Each second worker now returns the hash of the whole
transcript, and the leader compares the helper's hash with its own. `a_message_that_is_damaged_after_its_transfer_rejects_nobody` tests this.

## The device limit

| Where to count | Why not |
|---|---|
| In the ledger's state | 160 MB or more at 40 million devices, in every snapshot and checkpoint. |
| At each worker | A device chooses its worker, so the limit would be multiplied by their number. |
| At one worker for each device, by a hash | One more call for each upload, and every change of membership loses counts. |
| **In the memory of the leader's coordinators** | Chosen. |

The primary already orders all uploads, so the limit is exact under concurrent attempts. It withholds an upload by making the two check shares differ, and the existing rules of
the ledger then ack a retry and list nothing new. The difference encodes the reason, so each follower counts the failures from the block. A restart replays the log since the last snapshot, and
copies the rest from another coordinator. If all of them restart together, a device gets at most one more allowance in that epoch. An entry has 4 bytes.

A period of exactly `rounds_per_epoch` rounds can deadlock. With 2,000 phones, rounds of 1,000 and the default of 200, every phone is at its limit after 8 rounds, and the epoch never ends. So a period
also ends when its devices average two listings, which one forger cannot cause, and after an hour without a listing.

A device at its limit is deferred whether its upload passes or not. Otherwise it could go on probing the secret sample. Its uploads are still evaluated, as those of a busy device are, so the time of the
answer can show that a rejection was confirmed.

## The default of `checks_every_row`

The guess was that checking every row costs under 10% more up to 32,768 rows. On a local cluster it cost 11 to 17% more at 8,192 rows, 28 to 45% at 32,768, about twice as much at 131,072, and
3.5 to 4 times as much at 2,000,000. Those are three alternating runs of the servers' CPU for a fetch and an upload, on a loaded Xeon, against a sampled check with no public rows yet. The default stays on up to 32,768
rows, because there it adds only 4 ms to an upload, and it leaves a modified client no row in which to cause a reversal.

The sampled check took 9 to 31% more than 0.4.0 at 2,000,000 rows in the same runs, against a target of 10%. The first pass alone accounts for about 10 of the 5 to 18 ms.
