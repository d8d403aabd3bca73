# A restored file made rare rows look frequent

**Found by** a tester that is a language model, on real processes.

**How it showed.** After `duet model restore` of the file that `duet train` writes, the first sessions of phones sent their whole libraries, with every rare row.

**Cause.** Phones judge rarity by lane 66, which must count only this deployment's contributions. An import reset it, but a restore took it from any file.

**Fix.** An export names its deployment in the file's metadata. Imports and restores share one rule: the lane is taken only from a file of the same deployment.

**Cost.** An export that another program saves without its metadata counts as foreign, so phones treat its rows as rare until they have new contributions.

**Test.** `a_restore_takes_contribution_counts_only_from_an_export_of_its_own_deployment`.
