# A setting that no worker had stored was confirmed

**Found by** a tester, a language model, on real processes.

**How it showed.** `duet withdraw` succeeded while the operator's workers were stopped. After a restore of its coordinators the workers brought the approval back, and the
withdrawn restore was published. A pause ended in the same way, and uploads were acked.

**Cause.** Only the [workers' copies](lost-pause.md) of a setting outlast a restore. If fewer than `copy_count` workers stored it, even none, the primary logged a warning and confirmed the command.

**Fix.** The primary asks its workers for up to 4 s. With fewer than `copy_count` copies the command fails, and says that the setting is in effect in the ledger but may not outlast a
restore. This covers `pause`, `resume`, `drain`, `remove`, `rotate sealing-key`, `model restore`, `parameters` and `withdraw`. Refusing before the commit was rejected, because an administrator
must be able to pause or withdraw during an outage.

The first version let `withdraw`, `drain --cancel` and `remove` be repeated. A second tester found that `withdraw` could then succeed after the change was published, or claim an effect
without a commit, and that `remove` accepted a worker whose drain had been cancelled. That part is undone: the next command that succeeds confirms all the settings.

**Cost.** While fewer than `copy_count` workers can write to their disks, these commands take 4 s and fail, although the setting applies.
`duet drain` then does not wait for its worker, and `--delete-expired` does not rewrite `root.key`.

**Tests.** `a_withdrawal_and_a_pause_succeed_only_if_they_outlast_a_restore` and `a_setting_with_fewer_than_copy_count_copies_fails_until_a_later_command_confirms_it` in
`crates/duet/tests/cli/old_ledgers.rs`. Two tests in that file pause while no worker runs. They now require this error, and keep their other assertions. The second tester judged both as strict as before.
