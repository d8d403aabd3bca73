# A late worker cancelled a confirmed approval

**Found by** a tester, a language model, on real processes.

**How it showed.** After a restore of the coordinators, an approval succeeded. Two workers with a withdrawal from before the restore then registered, and the approval disappeared.

**Cause.** Naming witnesses replaces the revision with a derived one, which did not show that the current term had made the change. The two changes therefore seemed to have no known order.

**Fix.** A derived revision keeps the term of the setting's last command. Reading `reconcile_copy` also showed that a change of the current term dropped the witnesses in the
worker's copy, although a backup could revive their approval. They now stay.

**Cost.** Each revision has 8 more bytes in the ledger, in `ledger-record-v1` and in each status. A withdrawal also needs the witnesses that a late worker has brought.

**Tests.** `a_late_worker_with_an_earlier_withdrawal_cancels_no_approval_of_the_current_term` and
`a_change_of_the_current_term_keeps_its_value_and_the_witnesses_of_concurrent_approvals`.
