# A wiped witness dropped an approval

**Found by** a tester, a language model, on real processes.

**How it showed.** A backup held one approval, and the workers a later one. After the restore a wiped worker registered first, and the later approval disappeared.

**Cause.** A regression from the introduction of [witnesses](stale-workers-revive-an-approval.md). Removing the wiped witness gave the old approval a new revision. That was
concurrent with the later approval, and two concurrent approvals resolve to none.

**Fix.** [A witness has a disk ID](wiped-witness-counted.md), so the registration of a wiped worker changes no setting.

**Cost.** None beyond that fix's.

**Test.** `an_approval_outlasts_a_restore_to_an_earlier_one_if_a_wiped_witness_registers_first`.
