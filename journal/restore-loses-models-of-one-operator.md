# A restore loses the models that only its operator retains

This bug is open. A tester, which is a language model, set `retained_models = 50` at the leader and restored its coordinators from a backup.
Versions 1 to 10 of 12 could no longer be listed or exported.

An adoption takes the manifests of later versions only from the other operator's checkpoint. The shards stay on the workers, and are not repaired.

No fix has been tried. The shards' hashes and the signed record would give most of a manifest. `Manifest::matches` also needs the hashes of the serving
shards, which are deleted after two versions, so checkpoints and exports would have to accept a manifest without them.

`an_adopted_ledger_lists_the_models_that_only_this_operator_retains` shows the cause with a recovered ledger, and is expected to fail.
