# Continuing after every copy is lost

**Problem.** The loss of four disks could stop a deployment for good: a version needs every listed segment and every shard of its predecessor, and two old ledgers sign
nothing while a worker knows a later ack. The only remedy was a new deployment, which resets every phone. Three expected failures showed it. No node can decide to go on by itself,
because [a lost disk looks like a stopped one](bugs/lost-list-is-never-final.md).

**Decision.** `duet abandon` is a co-signed change that applies in its own block. The approval names only the lost files. What happens to the rounds follows from the chain at that block,
so both administrators approve the same bytes while uploads continue. The options below were compared by reasoning, and only the chosen ones were built.

## Which uploads a lost segment takes with it

| Option | Verdict |
|---|---|
| Drop only the segment if no worker has a release record of the round | The first plan. It fails twice. The record is written with the plan, before any total, so every stuck sealed round has one. And the disks that held the records may be the lost ones. |
| Move the surviving uploads to the next round | The difference of the two sums is the next round minus the lost segment, whose negative counts show the rows of at most 32 phones. |
| Void every round with a lost segment | Safe, but discards rounds that nobody has summed. |
| **Decide by position: only the oldest sealed round can have been summed** | Chosen. It needs no worker's word. That round is void, and a later one loses only the segment. |

An upload of a void round must enter no other sum, and must get no signed expiry, after which its phone would send the rows again. Keeping the void IDs would have added up to 3 MB to the
checkpoint, and they are unknown after lost blocks. So a void round raises the minimum base version, as a restore does.

The first version also refused every expiry whose window contains a void round. A test with the real SDK showed the cost: a phone that trained just after the abandonment still got the old version,
so its upload expired and could not be undone. The same would hit every phone that had been refused during the stall. The void round's list is already on the workers, so it now stays there, and only its uploads are refused. The answers are the existing `expired` and `lists_deleted`, so no SDK changed.

## A lost shard

A restore cannot replace it, because a restore waits for the rounds before it, and those need the shard. Voiding them would discard intact uploads. So the replacement applies first, within the
next version. The serving shard is usually lost too, and with it the predicted widths, so that round takes the replicated pass that rounds of the first rules take. That is the same list
with the same noise. It evaluates the whole catalog at 32 bits twice, which was run only on 10,000 rows.

## Lost blocks

The chain jumps to the latest record that a worker has, and voids the rounds that can have followed it. Each is published as an empty version. Skipping their numbers was rejected,
because every blob's name, the retention and the audit assume consecutive versions.

| Option for the heights | Verdict |
|---|---|
| Continue at the old ledger's height, and list the lost blocks | The latest acked block is the highest one, so new acks would be unprotected until they pass the lost ones. A stopped worker with a later lost block would stop the ledger again. |
| Jump in the block of the abandonment | That block and its replacement would have different heights, and the helper could sign both. |
| **Jump in the next block, to a multiple of 10⁹** | Chosen. Every lower block counts as covered, and a ledger that returns with the lost branch simply adopts the new state. |

The two old ledgers can differ, so this approval has no sequence number. It is valid for as long as the chain lacks the block that it names.

**What stays.** If only stopped workers know a later version, the chain reuses its number. Their release records then stop it when they return. Ignoring them was rejected, because that sums a second list of a round.

## The audit checkpoint

An operator that had lost every disk kept only the audited height. A [review](review-of-coded-keys-and-corrections.md#abandonments) showed that a height proves nothing here: the other operator names the lost block without a signature,
and can extend an old chain to any height while the approval is pending. A version cannot be claimed, because its record is co-signed, and cannot be reached without totals.

| Option | Verdict |
|---|---|
| Refuse an abandonment that continues from before the audited version | Needed, but it leaves the extension of an old chain during a valid approval. |
| Sign only the block of the abandonment during the approval | An old ledger can hold a pending block, which must be signed or replaced first. |
| Void the rounds up to the audited one instead of refusing | It sums nothing twice, but co-signs a second record of audited versions. |
| **Refuse the earlier continuation, and build no audited version** | Chosen. The scheduler's condition holds however the chain came to be old. |

## Removed tracks

A track's status is only in its serving shard, so a replaced shard recommended its removed tracks again. The replacement now lists them, and they never return, not even for one version.

| Source of the removed rows | Verdict |
|---|---|
| The ledger | It sees only the hashes of a removal's parts. The rows would add up to 4 MB to a block, and a ledger from a backup would lack the later ones without knowing which. |
| The parts of all removals | Keeping them for good needs a hash for each shard and removal in the ledger, 6 MB a year. |
| The export | It is older than the latest removals, and older versions have no serving shards to export from. |
| **The latest two serving shards and the removal between them, or else the administrators' list** | Chosen. Without either the command refuses. A service has that list, because it chose the rows. |

The same loss forgets which rows have a seed, and no list can bring that back. It is a [known issue](../KNOWN_ISSUES.md).

## When a file counts as lost

Each primary answers for its own workers, cordoned ones included, at the approval, continuously until the agreement, and again when it signs. Refusing while any damaged copy exists would have made administrators
delete files by hand, so a damaged copy counts until two restores have failed after its report. The first may have started before it.

The retention removes lost lists between the two commands, so the second command takes the first one's set.

## Parameters behind a waiting change

One unpublished change blocked the next, so an agreed restore kept a small round from being released, and full disks could lower the retention only once. A queue of changes would need a round for each,
and the garbage collection of restored rows assumes one. Instead the later parameters join the waiting change, and its round applies both. The number of agreed changes and a record's `change_count` therefore differ.

## Found on the way

- `duet audit` reported a released round as too small, because it compared it with the minimum that its release had replaced.
- A worker that could not load a version waited for two later ones before it tried another. After a lost serving shard the second needs uploads, which need that worker.
- Under load, a segment whose reports were still on their way counted as lost at both operators. It now needs a restore attempt first.

The last two were found by reading, before any test ran.

One seeded disaster in about 450 found another: the build of an intact shard had begun before the abandonment of another shard, and waited for a total of the first pass, which is no longer released. Such a build now starts over. A scenario provokes it: 9 of 12 seeds had over 60 failed sums before, and none has any now.

Open: in that disaster, healthy workers that could not load the lost shard were cordoned for slow evaluation.

**Tests.** `abandonment.rs` among the tests of the ledger, the seeded simulation and the command line, `control/losses.rs`, and `cli/abandonment/drill.rs`, which runs the documented drill.
