# A worker's old record undid a pause

**Found by** a tester that is a language model, in the fix of [lost-pause.md](lost-pause.md) before its release.

**How it showed.** Long after a recovery, `duet pause` succeeded while the workers were stopped. After a change of primary they started, and uploads were acked.

**Cause.** The restored settings kept the ID of an entry in the lost log, so every later primary took them for settings that its own log had lost.

**Fix.** A primary that has restored settings records them again, with its own log's last ID and the next revision.

**Still open.** A record holds all settings under one revision. A command that precedes the first registration after a restore therefore replaces the workers' other settings. And a worker that was down
since before the restore still has the lost log's ID, so it undoes a later change if it registers first. A revision for each
setting, kept in the ledger too, would end that and make the log IDs needless.

**Tests.** `restored_settings_do_not_undo_a_later_pause`, and the expected failures `a_command_before_the_workers_register_keeps_the_settings_that_they_store` and
`a_worker_that_missed_a_recovery_does_not_undo_a_later_pause`.
