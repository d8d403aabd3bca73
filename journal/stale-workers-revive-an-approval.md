# Stale workers revive an approval

**Found by** a tester, a language model, on real processes.

**How it showed.** Two of four workers were down during a withdrawal. After a restore of the coordinators only those two started, and the withdrawn change was agreed.
The manual says to start all workers first.

**Cause.** A restored primary trusts the settings once `copy_count` workers have registered. None of those need have stored the withdrawal.

**Fix.** None was tried. Waiting for all but `copy_count` - 1 workers needs a list of the workers that outlasts the restore.

**Test.** `a_withdrawal_outlasts_a_restore_if_workers_that_missed_it_start_first`, which is expected to fail.
