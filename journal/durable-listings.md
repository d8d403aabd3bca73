# A table of listings knows which rounds it covers

**Problem.** The [listings](lost-history.md) were a cache that was expected to heal by replay and by merging. Nothing could tell a complete table from an incomplete one, so
[a power loss](bugs/power-loss-forgot-listings.md), [replaced disks](bugs/replaced-disks-lost-listings.md) and [a recovery](bugs/one-operator-lost-listings.md) lost listings silently, and
[a rolling restart](bugs/rolling-restart-waited-for-listings.md) stopped all sessions.

## What completeness is measured in

| Option | Verdict |
|---|---|
| A flag that a snapshot or an empty disk sets | Each cause of a gap needs its own hook, and damage and adoptions are causes too. A copy must always be whole. |
| The Raft index | It means nothing after a recovery, or to the other operator. |
| **The first round that the table does not cover** | Chosen. Rounds are co-signed, and the chain holds the batches of unpublished ones. A table is complete if it covers every published round. |

A published round counts as observed if the observed batches equal its list, so no code asks why a chain has jumped. The coverage follows the entries in the file, and damage lowers it to that point.
A copy transfers only the entries from the gap on. A new table covers nothing until it has been compared with the other coordinators', even if its log starts at the first block.

The file is synced before each snapshot, and not for each ack, because the Raft log holds the listing until then. A sync that fails stops the coordinator, as one of the log does.

## Who fills a gap

1. Any coordinator copies from another that covers more.
2. Otherwise the primary merges all tables of its operator, and copies the gap from the other operator. It waits 3 s for a coordinator that does not answer.
3. If that operator lacks the rounds too, the primary logs them and continues, but only once every coordinator of both operators has answered. Until then sessions wait.

The gap of step 3 is not co-signed. A signature would change no answer, and each operator can already hide a listing. Answering "unknown" for good is no option either: every new phone would withhold its ratings.

An incomplete primary hands over, and does not forward queries. A follower's answer can lag, and the handover existed.

## What the other operator can do

A phone needs both operators' word, because one that invents listings can make phones withhold their rows, until one upload stands alone in a sum. A copy gives up that independence, and it cannot be verified:
no retained record binds a subject to an upload. Without a copy, one operator's loss would let every reinstalled phone spend its privacy budget again. So the copy is made, within two limits:

- The other operator cannot cause a gap, because a ledger adopts only blocks that its own operator has signed and lost.
- Only entries in the gap's rounds are accepted. They affect a phone once, and only if it has no later upload.

A table of 0.5.0 states no coverage. Copying at every upgrade would hand each operator that power over all subjects. So the primary merges its own operator's tables, and asks the other only if their counts
add up to fewer uploads than its retained records show. This misses a loss that is smaller than the uploads whose records have expired. It also asks needlessly if a deployment still retains records from before 0.5.0.

## Measurements

Real processes of a development build with 40 million subjects on three leader coordinators, a virtual disk, and four cores of a machine whose load average was over 50. Two phones ran sessions meanwhile. The table is the first of two runs.

| Procedure | Each coordinator is ready after | Longest time without an ack | Listings lost |
|---|---|---|---|
| None | | 0.3 s | |
| A rolling restart | 22 to 25 s | 0.4 s | 0 |
| Each disk replaced in turn | 14 to 17 s | 0.4 s | 0 |
| All three start together | 26 s | About as long | 0 |

A coordinator had 1.08 GB after a copy, and 1.46 GB after a load. Reserving the buckets from the file's size lowered the latter to 1.12 GB, and did not shorten the load.
In that second run, at a load average of up to 228, a restart took 18 to 31 s, a new disk 19 to 22 s and the common start 69 s. The longest times without an ack were 0.4 and 0.5 s.

With 0.5.0, a tester that is a language model measured about 90 s for the load and over 75 s without an ack in the rolling restart, on other busy cores.

**Cost.** A record has 28 bytes in place of 20, because it names its upload. The file is `listings-v2`. A coordinator is ready only after its load or copy, so a rolling restart takes that long for each.
After the upgrade, sessions wait once while the primary converts its file and merges the others'.
