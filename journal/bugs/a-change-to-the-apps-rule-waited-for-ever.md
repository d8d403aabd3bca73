# A change to the app's own rule waited for ever

**Found by** a checker that is a language model, on real processes.

**How it shows.** An app with its own values was upgraded under a built-in rule, with an open round below its minimum, and then changed to `app_supplied`. The change waits for that round.

**Cause.** Until the change is published, the SDK refuses the app's updates and the range check rejects them, so no phone can fill the round.

**Fix.** Once the change is agreed, the open round has no range check, service discovery tells the SDK so, and the chain records that the guard skips that round.
An upload can thus meet two challenges, but the second has no limits and uses none of its oblivious transfers. Filling the round with empty uploads would have shown its few real ones in the sum.

The first fix built that round under `app_supplied`, so a version of the ranking rule lacked its Gram matrix, as a checker that is a language model read in the source. The build now only omits the guard.

**Cost.** That one round has the protection of the rule that follows it, and the guard's state starts afresh. An upload that was rejected as out of range can pass in it. The SDK of 0.5.0 still refuses.

**Tests.** `an_apps_own_updates_fill_the_round_for_which_a_change_to_its_rule_waits` and `an_app_supplies_updates_while_a_change_to_its_rule_waits`.
