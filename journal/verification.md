# Verifying the protocol logic

## Problem

The promises rest on two ledgers that co-sign each block, and on a scheduler that rebuilds its state from workers'
reports. Their rare bugs need several faults in a certain order, which a real cluster reaches slowly and never twice.

## Options

| Option | Result |
|---|---|
| Run the real servers on a simulated network and clock | Not tried. Raft, TLS, disks and three thread pools would all have to be deterministic. |
| A hand-written model of the ledger for the model checker | Not needed. The real `Ledger` is fast enough once each distinct state and transition is computed once. |
| The real `Ledger`, `Proposer` and `Scheduler`, with models of Raft, workers and phones | Chosen. 21 ms a seed. |

The price is that the workers' own code is outside the simulation. `crates/duet/tests/promises` and the fault scenarios
cover it.

## What exists

The first four are in `crates/duet-ledger/tests/ledger`. Together they take 9 s on two cores, with 500 seeds.

- **Rules and a reference.** One test for each rule, and 4,800 random blocks against a chain that forgets nothing.
- **Tampering and fuzzing.** One flipped bit in each byte of a checkpoint, 15 structural changes, and 2,000 seeded
  mutations of each message. Whatever still decodes is given to the helper or the scheduler.
- **Simulation.** A seed draws the settings, 2 to 4 workers an operator, 3 to 7 phones, and 10 to 40 s of faults. A shard
  is one wrapping sum, so a missing or repeated upload changes the model hash. After the faults the cluster has 90 s to
  finish every session, publish, restore every copy and delete all garbage.
- **Model check** (stateright). Four blocks after version 0, with every message ever sent deliverable at any time:
  66,709 states with one rollback of the leader, and 2,385 with two of the helper. From each state it also runs the
  fault-free protocol and requires that the ledgers converge, which stands in for a liveness property.
- **Real clusters** (`crates/duet/tests/promises`). Bad input, late retries, a deviating leader, a phone killed at each
  of 12 steps, and P0. They take 29 to 33 s on two cores.

CI runs 10,000 seeds, which cost 211 CPU seconds in the test profile. They contain 51,409 failovers, 73,377 worker
crashes, 21,798 disk losses, 4,366 checkpoint adoptions, 9,356 discarded accumulators and 473 acks from a published list.
The test fails if any such kind of event never occurs.

## Can the checks fail?

Each mutation was applied alone. "Seed" is the first failing seed, on the first version of the simulation, which acked
only after the third commit.

| Mutation | Seed | What the simulation reported | Other tests that failed |
|---|---|---|---|
| Deduplicate only against the open round | 0 | included twice | rules, reference |
| No deduplication within a block | 17 | a committed attempt was refused | rules, reference |
| Staleness window one round longer | 0 | entered a round outside its window | rules, reference |
| `Expired` instead of `Archived` | 25 | an included upload was rejected | rules, reference |
| A submitted segment stays open | 97 | a block needs a deleted segment | rules, reference |
| A third unpublished round | 57 | more than 2 unpublished rounds | rules, reference |
| A restore forgets the lists' index | 26 | liveness | rules, reference |
| A restore forgets the submitted segments | 28 | liveness | reference |
| A segment is kept for its first round only | 1 | a needed segment was deleted | rules |
| A segment is garbage after one epoch | 0 | a block needs a deleted segment | rules, reference |
| A snapshot drops the pending block | 828 | two co-signed blocks at one height | rules |
| Adoption keeps the pending block | 7 | liveness | rules, model check |
| A shorter checkpoint is adopted | 121 | a batch was assigned twice | none; one was added |
| The helper's signature is not verified | 0 | an invalid ack | rules, model check |
| A rival block at the head's height is not "behind" | 7 | liveness | rules, model check |
| Overlapping accumulators are adopted | 4 | liveness | rules |
| An accumulator's pending batches are ignored | 80 | a batch was assigned twice | none; one was added |
| A removed worker keeps its batches | 0 | liveness | rules |
| A worker that registers again keeps its copies | 1 | a copy is never restored | rules |
| The session nonce is ignored | 8 | garbage is never deleted | rules |
| One copy suffices for a publication | 1 | confirmed with too few copies | rules |
| Late workers get no broadcasts | 0 | liveness | rules |
| `Lost` events are ignored | 424 | a copy is never restored | rules |

The simulation found all 23, and one of them only beyond the default 500 seeds. The scheduler's mistakes appear as
stalls and never as wrong models, because a worker releases no total whose tally differs from the co-signed list.

Eight mutations were tried against the real clusters, in two builds, and the test aimed at each failed: partial sums
open to the other operator, a seal below the minimum, an ignored sparsity check, a leader and a helper that skip the
device's signature, no search of published lists, a log line for each upload, a phone that discards its outbox at a
restart, and a fetch key with the row count in one byte.

## Bugs found

The simulation found none in the unchanged logic, in 30,000 seeds. The expectation had been that it would find the most.

| Found by | Bug | Fix |
|---|---|---|
| Fuzzing | Borsh accepted map keys in any order, so a checkpoint had several encodings. | The `de_strict_order` feature. |
| Fuzzing | A blob that named round 2^64 - 1 overflowed in the scheduler. | `Round::get_output_version` saturates. |
| Reading | A worker cleared its events and then listed its accumulators. A failure in between was reported in the new session, where it could free a batch that had been assigned again. The batch would be added twice and the round would stall. | Both happen under one lock. The window is microseconds, and was not reproduced. |
| Reading | The scheduler adopted an accumulator that named one batch twice, so registering again did not end that stall. | Such an accumulator is discarded. |
| Reading | Any device could name base versions far in the future, and make both operators build a check table for each. | The leader refuses them before the check. |

## Limits

- **Both ledgers rolled back.** The model check finds a fork with one rollback of each. No record of the block is then
  left, so no protocol could prevent it. The simulation rolls a ledger back only when the other has held the latest block
  for longer than a message can be in flight. That delay matters too: a proposal from before the leader's rollback could
  otherwise reach a helper that was rolled back later.
- **Retention after an adoption.** A checkpoint carries the sender's retained records and manifests, so an operator that
  adopts one loses whatever only it had retained. The simulation gives both operators the same retention.
- **Duplicates.** Registrations, reports and orders are lost and delayed but never duplicated, because each is one call
  over TCP that is not repeated. Every other message is.
- **P0.** Two groups of 100 phones, with 1 rating and with 300, are compared bit by bit and in windows, with a total
  false-alarm probability below 1e-14. That detects a bit whose frequency differs by 71 points, or a zero block in a fifth
  of the keys. It is a check against mistakes and no proof, and it does not cover timing.

## Review of the cryptographic code, 2027-01-07

This covered the rewritten kernels, the pooled buffers, the gateways, cover rows and every `unsafe` block.

The compiled kernels were checked for secret-dependent branches and addresses, in a release build. For AES-NI and the
portable back end, Valgrind's Memcheck ran 35 keys over 6,001 rows with the secret shares and the verify key marked
undefined, and reported nothing. Valgrind lacks VAES, so the two wide back ends ran 3 keys over 300 rows in single steps,
with two sets of secrets. The hashes of all instruction and operand addresses were equal, over 3.7 and 5.6 million steps.
Both methods detected a deliberate leak. Neither sees a mask register, so masked instructions were read in the disassembly.

| Finding | Fix |
|---|---|
| In the AVX-512 kernel for one or two fetches, LLVM turned `row & mask` into a load under a mask register that held a secret selection bit. A processor may skip such a load. | The mask passes through `pin`. One key takes 21 to 23 ns a row, as before. |
| A fetch key took 447 µs to generate for no rows, 276 µs for 300 of the first 20,000 and 166 µs for 300 of the first 1,000, at 2,000,000 rows. Padding equalizes the number of rows but not of tree nodes, and the leader saw that time between two requests. | The time of a fetch is drawn first, 50 to 100 ms ahead. |
| The phone loaded its state, which grows with its ratings, after waiting for the upload time. It selected cover rows between two requests. | Both now happen earlier. |
| The wide back ends called `pclmulqdq` and detected only `vpclmulqdq`. | They detect both. |
| The noise commitment left its seed in freed memory. | It uses `Secret::derive`, which hashes the same bytes. |
| Reuse of the pooled buffers was tested only with equal batch sizes. | A test alternates sizes and kernels. It found nothing. |

Not covered: the Arm back end was only read, and these checks are not in CI, so a new compiler needs them again.

## Second review of the cryptographic code, 2027-01-08

This read `duet-dpf`, `duet-protocol`, `duet-client` and `duet-transport` against their specifications, and the servers'
handling of keys, masks, totals and noise. It found no error in the keys, the sparsity check, the domain separation or
a `SAFETY` comment, and the fixes above hold. The findings concern an operator that deviates or is compromised.

| Finding | Evidence | Result |
|---|---|---|
| A rejection is not signed, and a phone did not count a rejected upload. An operator that applied uploads and reported them as expired escaped the differential-privacy bound. | With `max_session_count = 2`, 4 of 4 sessions changed the model. | In that mode the phone counts every upload that leaves its outbox. |
| The threat model said that a false fetch answer only corrupts a phone's rows. It also reveals them. | Bit 24 of each embedding lane was flipped in one of 100 phones' answers. In the sum, its 20 contributed ratings and one cover row changed by 248 to 261 a lane, and no other row by more than 34. | Documented. Authenticated rows need a new wire format. |
| A recovering helper accepts any checkpoint that it once signed, and a round's noise does not depend on its list. | Read | Documented. Binding the noise to the list would give a worker that is upgraded during a round a second draw. |
| The threat model understated what a worker's credential obtains, and overstated what a rotation does. | Read | Corrected |

Ten nodes logged 165 MB at the `trace` level, over two starts and two sessions. No root secret, derived seed, shared secret
or token was in it. In the release build, the only masked instructions of the kernels are those that build the payload
tables, whose masks are constants. The kernels had not changed, so Valgrind and the single-step comparison were not repeated.

## Independent fault checks of 0.2.1

Two checkers that share no code with the project, each written by a model that had not written Duet, examined records of what
clients sent and received. Both detected every violation that was planted in a record.

| Commit | Where | Uploads published | Result |
|---|---|---|---|
| `a30e1c1` | 115 tests on one machine, 829 faults | 357,942 | No violation. The stalls are in [gateways.md](gateways.md#exclusion). |
| `5f58d07` | The same tests, 818 faults | 346,248 | No violation. One stall remains: a broken link at every worker. |
| `a30e1c1` | 22 machines, with power loss, lost disks, partitions and clock skew | 175,436 | No violation |
| `5f58d07` | 22 machines, with power loss, lost disks, partitions and clock skew | 45,183 | No violation |

Every fault that they found cost time and not correctness, and most were partitions among workers that all still reach their
primary. The simulator's partitions cut a node off from everything, so its scenarios cannot produce those.

Left: phones keep choosing a leader worker that has no link to the helper. With 2 of 6 such workers, a client with a fixed number of
sessions got 13 acks a second in place of 65.

## Independent fault checks of 0.2.2

A new checker, written by a model that had not written Duet, recomputed every model from the plaintext updates. It uses the SDK for its
phones and none of the simulator, and detected all 17 violations that were planted in a record. Its time limits come from
`docs/design/promises.md`, and were not changed between the runs. The checker's author made the first four runs, and the last two repeated them.

| Commit | Where | Passed | Acked uploads | Faults |
|---|---|---|---|---|
| `7ee8973` | One machine | 44 of 51 scenarios | 138,380 | 166 |
| `7ee8973` | 22 machines, with power loss, lost disks and partitions | 16 of 17 faults | 48,004 | 17 |
| `cf12d50` | One machine | 51 of 51 | 158,149 | 166 |
| `cf12d50` | 21 machines, two of the faults | 2 of 2 | 6,743 | 2 |
| `05cd2c1` | One machine | 52 of 52 | 162,722 | 167 |
| `05cd2c1` | 22 machines | 17 of 17 | 64,533 | 17 |

No run violated P1 to P4. Every failure was a stall or a low rate under [broken links](broken-links.md), which the simulator can now
produce. The local scenarios include a rolling upgrade from 0.2.1 under load. This checker did not cover P0, differential privacy, clock
skew, overload or the early seal on full disks, and its load was light: 40 to 95 uploads a second.

## Independent checks of verified totals and partial failures

`checks/verify_record.py` was written from the documents, by a model that had not written Duet. It replaces an earlier script, and
finds all 30 violations that its test plants in a record. `checks/generate_scenarios.py` writes 46 scenarios: nine actions on workers,
primaries and whole operators, single links, random faults, and six kinds of bit flip, once and persistently. Each keeps 160 unreliable
phones in progress on 2,003 to 50,000 rows. Two scenarios that cut a primary's links ran with them. Three to five clusters
shared 6 cores, on a machine whose load average was 60 to 350.

| Build | Runs | Passed | Acked uploads | Faults |
|---|---|---|---|---|
| Two earlier builds, with parts of the campaign and its drafts | 57 | 54 | 104,600 | 179 |
| With the fix of the stall | 48 | 48 | 88,600 | 147 |
| A later build, with the same scenarios | 48 | 47 | 90,600 | 154 |

The totals leave out the three runs that ended without a complete record. The four failures were these:

| Failure | Cause | Result |
|---|---|---|
| Publication stopped for ever after the whole helper ran slowly for 6 s, in 1 of 4 runs. | The primary changed during a further pass. A part was named by its pass and index, which the new primary reused for other uploads, so it could accept a result that the old one had ordered. This was deduced from the logs and the code. | A part is now named by its multiset hash. |
| A wrong version was co-signed when one builder at each operator flipped the same bit of every shard. | Only the comparison of the operators' hashes protects a shard that is being built, and both operators assign shards alike. | Not fixed. [totals.md](../docs/design/totals.md#limits) states the limit, and the scenario is not in the campaign. |
| A flip in the noise never fired. | The scenario was wrong: with 2 shards, the targeted worker owned none. | It now has 20,000 rows. |
| On the last build, a persistent flip in a partial sum never fired. It had fired in two earlier runs. | Probably the same: the scenario had 2 shards for 4 workers. | It now has 20,000 rows, and then passed 3 of 3 runs with both workers cordoned. |

Other observations:

- No valid upload was rejected, and every persistent flip outside the noise got its worker cordoned. Of two workers with a persistent
  flip in the noise, only the leader's was cordoned before the run ended.
- In three runs a healthy worker was cordoned for slow evaluation in the first 13 s, and returned after 4 to 12 s. The overloaded
  machine may have starved it. Two were in the first round of one differential-privacy scenario, so sampling noise may contribute.
- An operator whose nodes all run 1% of the time still acks: 53 and 89 attempts in 6 s. It is reachable, so this is no outage.
- With 48 phones, 16 further runs each had one permanent fault: a hung or failed disk or a slow process at a worker or a primary
  of either operator, or one broken link. The slowest upload took 7 s, and the slowest publication 6 s. Under the campaign's
  load, faults on single nodes delayed an upload by up to 32 s, and outages by up to 66 s.

**The upgrade.** A 0.2.2 cluster with 30,000 rows was stopped under load, by SIGKILL or SIGINT, with three published rounds, a sealed one and
an open one. A copy was finished by 0.2.2, whose `duet check` confirmed every ack. The upgraded cluster produced the same lists and the
same bytes in every version, and passed `duet audit`, also from a checkpoint of 0.2.2. It did so too when the nodes were replaced group by group
and then all killed. When new uploads with known values filled the open round, the result differed by exactly those values. An old
`duet load` failed at once with the instruction to upgrade. An old `duet audit` reported a missing list instead, and gives the instruction on the last build.

**Changed tests.** The same model read four changes to tests. `slow_senders_block_nobody_and_time_out` with 200 devices, and the isolated worker's
cordon, are as strict as before. The limit of 255,000 bytes a session is looser than 250,000, and follows the new key's budget. The three scenarios
with a sick worker keep their limits, but their closed loop exposes at most 16 phones to a stall, so it is weaker than the Poisson arrivals
that it replaced. The Poisson versions each passed one run on the last build.

**Not covered:** P0, signatures, an operator that deviates, clock skew, full disks, several machines, catalogs above 50,000 rows, an old phone's outbox,
and an upgrade in the differential-privacy mode. The recorded noise comes from Duet's own sampler, and only its deviation and its independence between rounds were checked.
