# The fault tests since 0.4.0

**Problem.** Between 0.4.0 (acd8056) and f4923f23, 95 files of tests, checkers and CI scripts changed. [Earlier reviews](weakened-fault-tests.md) had found that tests lose
requirements when the product changes around them. A reviewer that is a language model, and wrote none of the changes, read every removed or changed line.

**Weaker, and restored.**

| What was lost | Now |
|---|---|
| The recovery checker let either operator keep any file with the name prefix of the next catalog update. | An operator may keep only the exact parts of a proposal that it has received. A test of the scheduler requires their deletion after an hour. |
| The scripted uploads in `overload.rs` had one attempt for four requests, and no answer was checked. | Each request is an attempt, and its answer goes to the checker. |
| A refused device had to be admitted at a backlog of 4 s, and then at 3.6 s. | 4 s. |
| The record's checker accepted an exact or a rescaled result for every restore. | The record has `rescaled`, and only that result passes. |
| A model with a lost or damaged shard had to be unlisted after 20 s, and then within 120 s. | Both are required. |
| A raised retention had to omit deleted models in its first listing, and then only eventually. | The first listing is checked, also after each recovery. |
| No assertion showed that the leader copies back files that only the helper has while others are lost. | The files are counted, and the model is exported. |
| `duet train` had no test of a reversal before the last round, and none of the RMSE of a model without the marked change. | Both are tested, in a catalog that is too large for a check of every row. |
| The deleted tests of approvals also covered a setting that workers cannot write, and `drain --cancel` after a restore. | Each has its own test. |
| `duet resolve --void` at the leader had to fail while the helper objects. | It is required again. |

The system passes each restored assertion. Repeating the tests found [one bug](bugs/approved-block-was-shown-as-unresolved.md).

**Deleted with their feature.** These are the witnesses of an approval ([approvals in memory](approvals-in-memory.md)), eviction and unequal retention
([co-signed retention](cosigned-retention.md)), the answers to an SDK of wire version 1, and the reversal of values that the [range check](guard-after-the-range-check.md) now rejects.

**Changed with the product, and accepted.**

- The chain checker accepts the replacement of a block that only the helper had committed when it lost its ledger, if the block has no ack and the same state, or agrees on a change.
- The storage checker accepts the late removal of a delta's base if its worker had verified the other copies. The base of a needed file is no garbage.
- The test of a reconstruction with hung disks sets `--share-damaged-copies`, because an operator can be left with one copy. The seeded runs keep the default.
- Tests that restore both operators' ledgers run `duet confirm-ledger`.

Every other change is mechanical or stricter.

**Not checked.** Only the two checkers were given a planted violation. The other restored assertions were not run against a product with the bugs that they guard against.
