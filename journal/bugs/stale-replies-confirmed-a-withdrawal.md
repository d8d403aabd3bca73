# Replies to one withdrawal confirmed a later one

**Found by** a tester, a language model, on real processes.

**How it showed.** While a withdrawal waited for two witnesses with full disks, another change was approved and withdrawn, the third witness died and one disk recovered.
A repeated withdrawal said `no pending approval`, but a restore published the second change.

**Cause.** `store_settings` reread the settings in each iteration, but kept the replies of earlier ones. It also stopped requiring witnesses once the ledger held a new approval.

**Fix.** A withdrawal discards its replies when the approval's revision changes. Whether it needs witnesses is decided once, when it commits.

**Cost.** A withdrawal that overlaps another approval asks the workers again, and needs the witnesses of both approvals.

**Test.** `a_reply_to_an_earlier_withdrawal_confirms_no_later_one`.
