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
