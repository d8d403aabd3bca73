# One deviating operator

The threat model of 0.2.2 listed six ways in which one operator could learn a phone's rows. Four are now defended, within the limits that
[threat-model.md](../docs/design/threat-model.md) gives. Two have no small fix. A language model designed and tested all of this.

## Each deviation, before and after

Tests are in `crates/duet/tests/promises/` unless they are marked as the SDK's, which use its mock operators. They speak wire version 2, so they
cannot run against the 0.2.2 program. The old behavior came from a setting, or from a temporary build in which a variable disabled one defense.

| Deviation | Test | How the old behavior was run | Result then |
|---|---|---|---|
| The leader invents a device | `forged_devices.rs` | A shared issuer, which stays as a test | Acked |
| The helper's receipt gives one device many names | `deviating_helper.rs` | A helper patched to draw device IDs, and the leader's comparison disabled | Two uploads of one device in a round. With the comparison, none. |
| The helper's receipt for an outcome query lists an upload | `deviating_helper.rs` | The same test before the [fix](cryptography-review.md#second-review) | Acked under an invented device |
| A false rejection | `false_responses.rs`, SDK `attempts.rs` | The SDK's test expected the old result | 4 contributions to a rare row in 4 sessions. Now 1. |
| An old checkpoint for the helper | `old_checkpoint.rs` | Records neither reported nor enforced | The leader got the exact totals of two lists that differ in one upload |
| An old checkpoint for the leader | `old_checkpoint.rs` | The same | No refusal |
| The leader relays an old HPKE key | `false_responses.rs`, SDK `discovery.rs` | The expiry check disabled | The phone sealed its fetch to it |
| A stolen `root.key` | `stolen_keys.rs` | The test's first half, before the deletion | A published round's upload opened |
| An old `admin.pem` | `stolen_keys.rs` | `duet status` of 0.2.2 after its rotation | Accepted |

## A token for each operator

Each operator already had its own `token_issuers`, but the phone sent one token, so the lists had to overlap.

| Option | Result |
|---|---|
| The helper's token inside its sealed share | Not built. Requests have a fixed length, and an outbox must survive a new token. |
| A second header | Not built. It changes every interface that passes a token. |
| `LEADER~HELPER` as the bearer token | Chosen. One token still works for a shared issuer, so an existing deployment keeps running. |

Two issuers alone only protect the helper. The ledger counts the devices in the helper's receipts, so a helper with one real account could
still fill a round. Counting both operators' subjects would have changed the ledger's state and hashes. Requiring one subject in both tokens needs only a comparison
at the leader. The leader makes it twice: on the tokens, so that one phone cannot fail a batch, and on the receipt.

`jsonwebtoken` 12 does not know `alg: Ed25519`, so Duet parses the JSON and calls the library for signatures and thumbprints.

| Verification and key check | Token bytes | Time |
|---|---|---|
| Before, with `cnf.jwk` | 319 | 37.5 µs |
| Helper, with `cnf.jkt` | 258 | 36.6 µs |
| Leader, with the comparison of subjects | 258 | 37.5 µs |
| ES256 | 268 | 178 µs |
| RS256 with 2,048 bits | 524 | 61 µs |

These are the fastest of 300 samples, in a release build on a busy AMD EPYC. Three alternating repeats of the first three rows varied by 0.7 µs.
A request carries 198 more characters. A session has four verifications and took 83 ms of server time at 2,000,000 rows, so ES256 at both operators would add 0.7%.
Whole rounds were not timed with and without these changes.

## Participation at sealing

A withheld ack was harmless already, because the outbox blocks the next session. A rejection emptied the outbox and forgot the session, except in the
differential-privacy mode. The price of the fix is that a truly rejected first contribution is not repeated, so that row's rater count stays one too low.

## Release records

| Option | Result |
|---|---|
| A record on the worker that is asked for a total | The other operator chooses that worker, so one disk could hold the only record. |
| Delay the plan until the record is synced | It adds a sync to each publication. |
| Every worker writes when the plan arrives, and a finished sum waits for the write | Chosen. The write overlaps the reduction, and any one surviving worker has the record. |

The attack is symmetric, so both operators keep records. Checking only checkpoints is not enough: a ledger that was restored from a backup, or an empty one, can be
extended block by block. The primary therefore checks blocks too.

The obvious rule, that a checkpoint must hold every record, would stop two honest operators for good. The helper applies a sealing block one commit before the leader
does. If it then loses its ledger, the leader's checkpoint lacks that round. So the leader sends its pending block with the checkpoint, and the helper tests both together.

## HPKE keys

An acked upload must survive the loss of every disk of one operator, so its key must follow from the key files. If those files never change, no key is ever deleted.

| Option | Result |
|---|---|
| Random keys in the Raft log or on workers | Lost with the operator's disks. The log also keeps deleted keys. |
| Random keys, wrapped and stored at the other operator | That operator keeps them for ever, and it is the adversary. |
| A new key file | Every deployment needs a step before it starts, and copies can differ. |
| A hash chain that starts in `root.key` | Chosen. Nothing changes at set-up, and old and new copies of the file agree. |

The chain gives no secrecy after a theft of `root.key`, but that theft yields the identity key anyway. Coordinators do not advance the file themselves,
because it is often mounted read-only, and the backup would stay. The expiry is part of the key's ID, so it adds no bytes to any message.

The ledger does not know an upload's key. `key_schedule.rs` infers the last use from epochs, which needed two rules: the leader reads a segment's epoch before it
accepts the keys, and the helper signs no receipt for a distant epoch. In the seeded simulation, days now pass on all clocks and the primary withholds
retired keys. All 300 seeds kept the promises. In 145 a primary completed a retirement, and in 19 a phone got `key_expired`.

That code has the outcome `unknown`. A copy that was accepted just before the expiry can still reach the ledger, so a rejection could be false.

## Revocation

A minimum issue time would also cover certificates whose serial numbers are lost, but needs a custom verifier. Standard lists are checked by rustls. The list travels in
the credential file, which nodes already reload. A rotation revokes only the administrator's credential at once, because nodes use theirs until the new files arrive.

A file cannot be replaced atomically without a second name, so `KEY.new` exists between two system calls. With `strace -e inject` set to kill it at the rename, the earlier
program left `worker.pem.new`. A watchdog process now removes it.

## What stays open

| Proposal | Why it fails |
|---|---|
| The helper serves only the latest version | The leader fills the round with uploads that it has held back, for up to `max_staleness` rounds. |
| The helper accepts a base version only after many devices have fetched it | The leader relays those fetches and drops the responses. |
| A minimum number of uploads for each base version in a round | This would bound a mark. But a late upload is acked before the round's contents are known, and must then be applied. It needs a separate round for each base version. |
| A larger minimum round against filling | It raises the number of devices that an operator needs, and nothing else. |
