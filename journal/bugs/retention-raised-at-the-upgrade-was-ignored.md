# A retention that was raised during the upgrade was ignored

**Found by** a tester that is a language model, on real processes.

**How it showed.** Both operators raised `retained_models` in `[policy]` while their nodes of 0.4.0 were stopped for the upgrade. The new release deleted models that both files retained.
From 0.2.2, a raised `retained_lists` made lists that this release had deleted count as lost.

**Cause.** The policy that 0.4.0 had logged overrode the file. Release 0.2.2 logs none, so the file's value stands for the whole past.

**Fix.** A configured value now raises the logged one, and revives nothing. It never lowers it, so a file that lacks a key deletes nothing.

**Not fixed.** Release 0.2.2 stores no trace of its earlier value, and [a deleted list looks like one on a stopped worker](stopped-workers-made-lists-count-as-deleted.md). Nothing is lost,
but the audit fails until `duet abandon` has given up those records.

**Test.** `a_configuration_that_is_raised_for_the_upgrade_raises_the_logged_policy_and_revives_nothing`, and the tester's script.
