# An approval cleared the witnesses of a failed withdrawal

**Found by** a tester, a language model, on real processes.

**How it showed.** A withdrawal failed for lack of witnesses. Another approval and its withdrawal succeeded. A restore with the first approval's witnesses then published that change.

**Cause.** Each new approval cleared the sets of witnesses, although a backup could still revive the earlier one.

**Fix.** A set stays until a withdrawal is confirmed, which `Command::ConfirmWithdrawal` records, or until an approval has a higher sequence number. The confirmation takes
no revision, because that could conflict with a later approval. An approval reuses the last set if a quorum of it runs, so the list grows only when a quorum is lost.
It has no fixed bound, because dropping a set would bring the bug back.

**Cost.** If the witnesses of a failed withdrawal are gone, later withdrawals apply but fail until the first approval after an agreed change.
Each withdrawal takes one more log entry.

**Test.** `a_withdrawal_needs_the_witnesses_of_an_earlier_approval_until_that_is_withdrawn_or_void`.
