# An abandonment of blocks reset the retention of an upgraded deployment

**Found by** a tester that is a language model, on real processes.

**How it showed.** The operators backed up, upgraded, and raised `retained_models` to 8. After the loss of all coordinators and an abandonment, the retention was 2, although every record said 8.
With empty ledgers, the inherited values returned to the defaults, although both `duet.toml` still had them.

**Cause.** A ledger from before the upgrade has no co-signed retention, and each operator then stated its old values without looking at the record from which the chain had continued.
An empty ledger took itself for a new deployment.

**Fix.** After lost blocks, an operator states its values with those of that record applied, and infers no deletion by an earlier release (`chain/retention/legacy.rs`).
Under rules 5, an abandonment in the first block of a chain has both operators state their retention again, unless the deployment file sets one.

**Limit.** With empty ledgers, an inherited value that was removed from `[policy]` and never set with `duet parameters` is stored nowhere, and returns to its default.

**Test.** `the_retention_outlasts_an_abandonment_from_a_ledger_before_the_upgrade_or_an_empty_one`, and the tester's script.
