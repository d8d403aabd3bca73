# A restore revived the witnesses of a confirmed withdrawal

**Found by** a tester, a language model, on real processes.

**How it showed.** After a successful withdrawal the coordinators were restored, and all workers were replaced. Later withdrawals applied but failed, until a change was agreed and another approved.

**Cause.** `Command::ConfirmWithdrawal` did not change the version vector, so the workers' copies kept the witnesses, and brought them back.

**Fix.** The confirmation adds the ID of each confirmed set to the version vector, and every merge drops those sets. `duet withdraw` succeeds only once `copy_count` workers have stored it.
An approval that reuses a set gives it a new ID, so a late confirmation cannot remove that approval's witnesses.

Two other designs were rejected without an implementation. A revision for the confirmation could conflict with a later approval, and cancel it.
Dropping sets by their sequence number would not help, because a withdrawn approval and the next one have the same number.

**Cost.** A withdrawal takes two writes on the workers, within the same 4 s. Each confirmed set adds 16 bytes to every status. The encoding of a set has changed; no release has stored one.

**Tests.** `a_restore_revives_no_witnesses_of_a_confirmed_withdrawal`, `a_confirmation_removes_its_witnesses_from_every_backup_in_every_order_of_the_copies` and
`a_late_confirmation_keeps_a_later_approval_and_the_witnesses_that_it_reuses`.
