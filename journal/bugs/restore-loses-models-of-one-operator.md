# A restore lost the models that only its operator retained

**Found by** a tester that is a language model, on real processes.

**How it showed.** The leader had `retained_models = 50`, and its coordinators were restored from a backup. Versions 1 to 10 of 12 could no longer be listed or exported.
Their shards stayed on the workers, and were not repaired.

**Cause.** An adoption takes everything after the backup from the other operator's ledger, which had pruned its manifests by its own retention. The records of old lists
and the hashes of operator updates were lost in the same way, and the parts of those updates became garbage.

**Fix.** Each ledger holds the records, manifests and operator updates that either operator keeps. Only its own retention decides what is listed, required and garbage.
Every 5 s the primary asks which versions the other operator keeps, and logs a change. That set includes all future versions and only shrinks, so a late report removes
nothing too early. Until the first report the ledger keeps everything. Once in a term the primary also copies the manifests and the hashes of
operator updates that it lacks, and checks them against the signed records. That covers the versions of earlier releases, from about 5 s after the upgrade.
Until then only one ledger has them.

The first form of this copy omitted the operator updates, so a recovery still deleted the rows of those from before the upgrade.

Exchanging the policies instead would have lost the versions that are published between a raised setting and its report. Rebuilding a manifest from the workers' shards
needs the signed record and the hashes of the deleted serving shards.

**Cost.** At most one more commit in 5 s. A coordinator's memory, snapshots and checkpoints follow the longer of the two retentions: 450 bytes for a record, and 64 bytes
for each shard of a model. The other operator can therefore make them grow with every round. Ledger format 3 has two more commands and one more field in a snapshot,
and RPC 3 has two more methods.

**Tests.** `an_adopted_ledger_lists_the_models_that_only_this_operator_retains`, and in `duet-ledger` `a_checkpoint_has_the_versions_that_only_its_adopter_retains`,
`versions_that_only_the_other_operator_retains_are_stored_and_not_listed` and `a_backfill_brings_only_signed_manifests_of_the_other_operators_models`.
The operator updates have `an_operator_update_from_before_the_upgrade_outlasts_a_recovery` and `a_backfill_brings_only_signed_operator_updates_and_none_twice`.
On real processes, a restore that 0.3.0 had published outlasted the upgrade and a recovery. Without the fix it answered 404, and its parts were deleted.
`a_recovered_operator_keeps_the_old_lists_whose_records_it_lacks` relied on the bug to lose its records. It now removes them from a checkpoint, and makes the same assertions.
