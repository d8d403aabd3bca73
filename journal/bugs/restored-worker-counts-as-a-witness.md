# A restored worker counts as a witness

This bug is fixed in part.

**Found by** a tester, a language model, on real processes.

**How it showed.** Two of four workers missed a successful withdrawal, and a third was restored from a backup that preceded the approval. The coordinators were restored,
the fourth worker started late, and the withdrawn change was published.

**Cause.** The backup has the same `DiskId`, but not the withdrawal.

**Fix.** The approving command gives each witness a receipt, and only witnesses with that receipt count towards a quorum. No status carries a receipt, so a restored primary cannot
give one to a restored worker. If all witnesses have registered, none needs a receipt, which keeps an [intact worker that missed the approval](intact-witnesses-were-removed.md).

**Cost.** An approval takes one more call to each witness, and up to 0.5 s longer. It must be repeated after a failover if one witness is down and another has missed its receipt.

**Still open.** A backup from between the approval and the withdrawal has the receipt. Take the witnesses A to D and `copy_count` = 2, and a withdrawal that C and D store while A, B and
the other operator are down. C and the coordinators are restored, and D stays down. Every running node then has the state that it would have with no withdrawal, a restart and the loss of D,
where the change must proceed (`an_approval_outlasts_a_failover_with_one_dead_worker_and_can_be_repeated_with_two`). No rule keeps both, unless a withdrawal needs more than `copy_count`
workers, or the other operator. A reminder from the other primary, as [for a pause](restored-leader-sealed-during-its-pause.md), would narrow the case, and was not tried.
`a_worker_that_is_restored_to_between_the_approval_and_its_withdrawal_is_no_witness` is expected to fail.

**Tests.** `a_worker_that_is_restored_to_before_the_approval_is_no_witness` and `a_witness_with_the_receipt_of_an_earlier_approval_counts_only_together_with_all_others`.
