# A change to the app's own rule waited for ever

**Found by** a checker that is a language model, on real processes. It is open.

**How it shows.** An app with its own values was upgraded under a built-in rule, with an open round below its minimum, and then changed to `app_supplied`. The change waits for that round.

**Cause.** Until the change is published, the SDK refuses the app's updates and the range check rejects them, so no phone can fill the round.

**Expected failure.** `an_apps_own_updates_fill_the_round_for_which_a_change_to_its_rule_waits`.
