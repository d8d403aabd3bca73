# A worker's old record undid a pause

**Found by** a tester that is a language model, in the fix of [lost-pause.md](lost-pause.md) before its release.

**How it showed.** A worker that had been down since before a recovery registered first with a new primary, and undid a later pause. And a command
that preceded the first registration after a recovery replaced the drain that the workers stored.

**Cause.** A record held all settings under one revision, which came from the wall clock and lived in the primary's memory. Whether the ledger had lost
those settings was guessed from the ID of a Raft entry.

**Fix.** The ledger holds a revision for each setting: a random ID of the primary's term, and a counter. A version vector says which changes a copy includes.
The ledger merges each worker's copy setting by setting, so neither the order of the registrations nor a clock matters. Of two changes that were each
made without the other, one of the running term wins. Settings from earlier releases now reach the workers too, without a new command.

**Cost.** Each status carries 16 bytes for every term in which a setting was changed.

**Limit.** After two losses of the ledger, two changes of one setting can each have been made while every copy of the other was offline. Nothing but a clock
orders those, so [the safe value wins](failed-resume-undoes-a-pause.md).

**Tests.** `a_command_before_the_workers_register_keeps_the_settings_that_they_store`, `a_worker_that_missed_a_recovery_does_not_undo_a_later_pause`,
`restored_settings_do_not_undo_a_later_pause` and `a_restored_ledger_merges_to_the_values_of_one_that_was_never_lost`.
