# A restore from a file used the initial rule

**Found by** a tester that is a language model, on real processes. It was a regression of the fix that resets foreign contribution counts.

**How it showed.** After `duet parameters --rule app_supplied`, the restore of an export without its metadata set an app's lane 66 to 0 in 185 of 1,003 rows.

**Cause.** `duet model restore` read the rule from the deployment file, which keeps the initial parameters.

**Fix.** It takes the parameters of the open round from the ledger. An export reads no parameter that can change.

**Test.** `a_restore_from_a_file_follows_the_rule_in_force`.
