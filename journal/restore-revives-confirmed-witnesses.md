# A restore revives the witnesses of a confirmed withdrawal

**Found by** a tester, a language model, on real processes.

**How it showed.** After a successful withdrawal the coordinators were restored, and all workers were replaced. Later withdrawals applied but failed, until a change was agreed and another approved.

**Cause.** `Command::ConfirmWithdrawal` takes no revision, so the workers' copies keep the witnesses, and bring them back.

**Fix.** None; the bug is open. A revision for the confirmation was considered, but not implemented. One that only a backup holds would conflict with a later approval, and cancel it.

**Test.** `a_restore_revives_no_witnesses_of_a_confirmed_withdrawal`, which is expected to fail.
