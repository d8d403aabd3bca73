# A seeded simulation of the production code

## Problem

The seeded simulation of 0.2.2 ran the real ledger and scheduler, but a model of the worker, of the co-signing loop and of Raft. One
number stood for a shard. It had no disk that hangs, no single link and no slow node, and it checked liveness only after all faults had
ended. So it passed 10,000 seeds while one hung `fsync` stopped a real cluster for good. The new aggregation would have needed a second
copy of itself in that model.

## Options

| Option | Outcome |
|---|---|
| Make every component a state machine without I/O | The decisions are in `duet-control` now. But the first two bugs below were in the asynchronous code around them, which such a simulation does not run. |
| One paused runtime for all nodes | Not built. A task that a node spawns cannot be told from another node's, so a node could be neither killed nor paused. |
| Simulated TCP under the real HTTP/2 and TLS | Not built. It would also test the connection pool, at an estimated 3 s more for each seed. |
| One paused runtime for each node, advanced in steps | Chosen. A kill drops the runtime, and a pause gives it no steps. |
| A fake of consensus | Not needed. Raft became deterministic once its blocking work and its log thread could run on the caller's runtime. |
| Pass a random generator and a clock through the code | Not built. It would not reach hash maps, `select!` or openraft. Replacing `getrandom` and `clock_gettime` in the test binary reaches all of them. |

The first run repeated exactly. Each seed needs its own process, because tokio seeds a runtime from a global counter.

The seams in the production code are `Client::with_carrier`, `Router::dispatch_encoded`, `duet-consensus/src/blocking.rs`, an inline
`Compute`, and the two `embedded.rs` files. Outside a simulation each costs one branch for a call, a job or a commit.

## Cost

A seed takes about 2.6 s of processor time in the test profile, on an AMD EPYC with AVX-512 that was shared with other work. The old
simulation took 0.02 s. The profile is flat: page faults, copies, hashing, signatures and openraft's debug assertions each take 4 to 10%.
The default of 24 seeds and the 6 runs of the replay test took 46 s on two of those cores.

The time limits began at 20 s for a publication and 30 s for a phone. In 400 seeds with passes of 40 ms the longest waits were 5.5 s and
6.9 s, so they are now 10 s and 15 s.

## What it found

| Finding | How it showed | Fix |
|---|---|---|
| An upload with a wrong signature got no final answer. The worker that was to confirm the rejection failed the call instead. | 29 of the first 48 seeds failed, 25 of them by a phone's time limit. | The second worker returns the failure as its result. Such an upload has since become a refusal of its own kind. |
| A failed deletion, or a write that failed after its rename, left a file that the worker neither counted nor deleted until a restart. | 4 of 120 seeds | The scrubber stores such a file again once the disk works, and the primary deletes it. |
| An injected persistent error in a partial sum undid itself when one worker added twice, so it tested nothing. | A worker flipped bits in 8 rounds, and no round had a further pass. | A persistent error adds its bit. |
| A worker whose errors hit only the high half of a checksum was never named. Its row failed the first pass and passed the weaker test at 32 bits, in every round. The versions were right. | 1 of 700 seeds | A row whose lanes the wider pass has not changed must pass the full test, or go to the replicated pass. |
| After all coordinators of an operator were restored, one was restored again from a later backup. Its log conflicted with the group's below its commit index, and an assertion of openraft failed. | 1 seed, during the mutations below | **None.** Both histories can use the same terms, so the member cannot tell. `docs/reference/operations.md` now says to delete the later backups, and the draws do so. |

## What it missed

A run of real processes found a permanent stall. A part of a further pass had the same ID under a new primary, which then accepted a result
over other uploads. About 1,500 seeds had passed with that bug, because a pass took 40 ms and an election over a second.

Passes now take up to 3 s in some runs, a trigger can hit the primary, and a whole operator can be paused. With the draws fixed to that
case, 2 of 120 seeds showed the stall, and none of 160 after its fix. With the normal draws none of 300 seeds showed it, so a bug of this
rarity needs thousands of seeds. Durations matter as much as the kinds of fault.

## Wrong checkers

- The first check for an idle cluster required empty queues. A worker rightly keeps a batch of the open round until it has a full pass.
- The first check for cordons counted every flipped bit. Most bits of a key or an accumulator never reach a total, so it now counts the
  rounds that needed a further pass, in runs whose updates cannot wrap.

## The checkers can fail

Each row is one change to the production code, made by hand and reverted. Seeds ran in order from 0 until one failed.

| Change | First seed | Failure |
|---|---|---|
| Store one copy | 0 | A segment is confirmed with 1 copy in each operator. |
| Answer before the write is synced | 0 | A segment is confirmed with 1 copy at the helper. |
| Delete closed segments that a round needs | 0 | A needed file is deleted. |
| Do not look for a retry in the lists | 0 | An upload is included again. |
| Count a subtraction, but do not evaluate it | 1 | Version 1 is not its predecessor plus its list. |
| Accept every checksum | 1 | Version 1 is not its predecessor plus its list. |
| Blame whoever runs a replicated pass | 1 | A worker without a memory error is cordoned. |
| Never cordon a slow, failing or unreachable worker | 3 | A round is not published in 10 s. |
| Do not confirm a failed sparsity check | 5 | A valid upload is rejected. |
| Let one worker decide a vote | 5 | A valid upload is rejected. |
| Report an unknown outcome as a refusal | 8 | An upload is in a round, and all its attempts were refused. |
| Draw new noise for each total | 11 | A round is not published in 10 s. |
| Never cordon for wrong results | 17 | A worker is wrong in 9 rounds, and is not cordoned. |
| Ignore a fetch's minimum version | 72 | A phone that has seen version 10 gets version 9. |
| Never hand the leadership over | 113 | A phone's fetch is not answered in 15 s. |

The last change first passed seeds 0 to 61, and seed 62 failed for the restore above. Each new fault restarts the progress checker's clock, so
few runs had a faulty primary for long enough. Its row is from after three runs in ten were given one lasting fault, which is also later than
the counts below.

## The states that seeds reach

Of 300 seeds, this many reached each state.

| State | Seeds |
|---|---|
| A subtraction | 236 |
| A widened pass | 177 |
| A replicated pass | 133 |
| A fault during a further pass | 65 |
| A fault during a subtraction | 37 |
| A memory error | 66 |
| A cordon for wrong results | 27 |
| A publication with noise | 32 |
| An ack from a published list | 59 |
| A ledger that adopts the other operator's | 69 |
| A file that is reconstructed from damaged copies | 22 |

## Compared with the old simulation

The old one knew which attempt was in which segment. The new one sees only what a phone sees, so it checks that a listed upload had some
earlier attempt that was not refused. The old one checked each operator's share of a total. The new one checks the version, and that a
total has only one value. The old one also duplicated messages, which a call over TCP never does; retries and hedged calls do that here.

## A cordon that outlasts its fault

One seed in 1,200 failed the progress check without a fault in the product. Of a helper's three workers, one was cordoned for two wrong results and another had a full
disk, so uploads were rightly refused. The checker counted the first as healthy, because its injected error had ended. It now counts a worker as affected while it
has that cordon, which another checker allows only after an injected memory error.

## The draws and the checkers in 0.5.0

A third of the seeds have 2 or 3 sections, and each operator draws its own number of ranges.

A deployment has 2 or 3 shards, 3 or 5 coordinators, a `copy_count` of 2 or 3, and up to 4 further workers in each operator. A few have
32 or more workers, and so gateways. One in eight is in the differential-privacy mode. One in 14 has the ranking rule, and a phone that keeps refreshing from the index. Most have 3 to 7 phones, and some up to 79.

Faults go on for 25 to 70 s. Three runs in ten have one fault that lasts all that time. The others use a random subset of the kinds, of which several can be active at once. Some wait for a
trigger, such as a subtraction, a further pass or a request to co-sign, and then hit that node or its primary.

| Group | Faults |
|---|---|
| Processes | A kill and slow kernels; a power loss, a pause and a process that rarely runs, on one machine or a whole operator |
| Disks | A disk that hangs, is slow, returns errors or is full; a wipe, a restore of an old copy, and a flipped bit in one copy or all copies of a file |
| Whole operators | A wipe of all workers, a restore of all coordinators, and the loss of all their disks with `duet recover`'s new group |
| Network | One link, a partition, and the link between the operators, each in one or both directions; lost and delayed messages; one worker's card at 0.16 to 2 Mbit/s, and 1 to 16 Mbit/s between the operators |
| Clocks | One clock in each operator that is wrong by up to a month; days that pass on all clocks, so that HPKE keys expire |
| Memory | A single or a persistent error in a key, an accumulator, a partial sum, the noise, a shard or a serving table |
| Administrators | A pause, a drain, a new sealing key, restores, parameter changes, growths of the catalog, additions and removals of tracks, and approvals that only one operator gives and then withdraws |
| Phones | Duplicates, lost acks, late retries, and uploads that are truncated, wrongly signed, one-sided, not sparse, out of range, beyond their device's limit, or that share a valid upload's ID |
| Values | Lanes at and one past the limit of each width, multiples of the moduli, 32-bit wraps, sudden hits, and false checksums |

The draws stay within the limits of the promises. Workers lose fewer disks than both operators have copies, or disks of one operator
only. A group loses one disk at a time, or all of them while the other operator has the ledger. Only one worker of each operator has memory errors, and both can have one at once.

They compute the expected lists, models and files from the phones' plaintext. Any panic, and any exit of a node whose disk has not failed, also fails the seed.

| File in `checkers/` | It fails unless |
|---|---|
| `chain.rs` | All coordinators have one chain of co-signed blocks. Only a change that the leader has not committed may be [lost with the helper's ledger](../docs/design/changes.md#limits). Lists hold only valid uploads, one for each device, and never change after a seal. |
| `changes.rs` | A round with uploads is within the size limits in force. A change is agreed only after both approvals, and has a round of its own. Each reversal is in the round after its version. |
| `models.rs` | Each version is its predecessor plus exactly its list, its operator updates and the noise. Every fetched row is that of one published version. |
| `indexes.rs` | Each index is the one that its published version defines, and every fetched page is of the requested index. |
| `answers.rs` | Every ack verifies, names the right round and rests on a fresh block. No upload is in two rounds, or is both rejected and in a round, or is in a round when all its attempts were refused. |
| `storage.rs` | Both operators have synced `copy_count` copies of whatever they confirm, and no worker deletes a needed file unless its operator keeps `copy_count` others that are intact, or were so when that worker had them verified. |
| `totals.rs` | An operator releases totals only of sealed rounds, and only one value for each unless it has a memory error. |
| `cordons.rs` | A worker that is wrong in more than 5 rounds is cordoned. Only a worker with a memory error is cordoned for wrong results, and a run without faults cordons nobody. |
| `progress.rs` | A sealed round is published within 10 s, and a phone's request is answered within 15 s. |

A verification counts for one deletion by the worker that requested it, directly or through a proxy. That deletion must start within `attempt_timeout`, which is 15 s.

The limits of the progress checker count from the last start or end of a fault. They apply while each operator has a quorum and `copy_count` workers that no
fault affects, even if faults persist on the other nodes. One broken link and wrong clocks count as no fault. In the quarter of the runs whose passes
take up to 3 s, the limits grow by the time of six passes.
A worker that is cordoned for wrong results counts as affected for the rest of the run, because that cordon lasts an hour unless `copy_count` needs the worker.

Within 90 s of the last fault the cluster must be idle. Every phone then has its outcome, every coordinator votes again, every worker is active at the latest version
unless it is cordoned for wrong results, and the disks hold `copy_count` copies of each needed file and nothing else.
Only a worker that is cordoned for wrong results may keep the `damaged-` marker of a corrupt copy of a needed file.

A run of 400 seeds or more also fails if a rare state never occurred in it, such as a fault during a subtraction. `main.rs` lists these states, and the
test prints the number of seeds that reached each.
