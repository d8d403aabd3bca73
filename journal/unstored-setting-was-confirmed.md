# A setting that no worker had stored was confirmed

**Found by** a tester, a language model, on real processes.

**How it showed.** `duet withdraw` succeeded while the operator's workers were stopped. After a restore of its coordinators the workers brought the approval back, and the
withdrawn restore was published. A pause ended in the same way, and uploads were acked.

**Cause.** Only the [workers' copies](lost-pause.md) of a setting outlast a restore. If fewer than `copy_count` workers stored it, even none, the primary logged a warning and confirmed the command.

**Fix.** The primary asks its workers for up to 4 s. With fewer than `copy_count` copies the command fails, and says that the setting is in effect in the ledger but may not outlast a
restore. This covers `pause`, `resume`, `drain`, `remove`, `rotate sealing-key`, `model restore`, `parameters` and `withdraw`. Refusing before the commit was rejected, because an administrator
must be able to pause or withdraw during an outage.

`withdraw`, `drain --cancel` and `remove` refused to run twice, so they could not have been repeated. They now succeed if the ledger records that the approval or the drain has ended.

**Cost.** While fewer than `copy_count` workers can write to their disks, these commands take 4 s and fail, although the setting applies. They must be repeated later.
Until then `duet drain` does not wait for its worker, and `--delete-expired` does not rewrite `root.key`.

**Limit.** The ledger records at most 16 ended drains. A repeated `remove` or `drain --cancel` whose record is gone stores the settings, and then fails with `is not being drained`.

**Tests.** `a_withdrawal_and_a_pause_succeed_only_if_they_outlast_a_restore` and `a_setting_with_fewer_than_copy_count_copies_fails_and_can_be_repeated` in
`crates/duet/tests/cli/old_ledgers.rs`. Two tests in that file pause while no worker runs. They now require this error, and keep their other assertions.
