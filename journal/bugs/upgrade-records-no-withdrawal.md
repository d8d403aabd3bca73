# A restore undoes a withdrawal that an earlier release made

**Found by** a tester that is a language model, on real processes.

**How it showed.** The leader approves a change, is backed up and withdraws it under 0.3.0. After the upgrade the helper approves the same change, and the leader is restored.
The change is published. By the code, a resume and the end of a drain are undone in the same way.

**Cause.** A setting of an earlier release got a revision only if it differed from the default, so the workers' copy could not supersede the restored value.

**Fix.** After each entry or snapshot of an earlier format, all values get the chain's height as their revision. An empty ledger has no such revision, so its copy undoes nothing.
At equal heights the workers' values win, because they are from the upgrade.

**Cost.** After a rollback to 0.3.0 from an old backup, a second upgrade below the height of the first takes the settings of the first, unless the workers' records were removed.

**Test.** `a_setting_that_an_earlier_release_has_reset_outlasts_a_restore`. With real processes of 0.3.0, a withdrawal and a resume outlasted the restore.
