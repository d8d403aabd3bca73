# A restored helper signed a withdrawn change

**Found by** a tester that is a language model, as a lead.

**How it showed.** The leader's pending block held a change, the helper withdrew it, and the helper's coordinators were restored to a time before that. They signed the block if they started before
their workers. The same steps sealed a round during the helper's pause.

**Cause.** Only the workers knew of the withdrawal or the pause. A new endorsement waited for them, but a signature waited only if the block had files.

**Fix.** The helper signs a change only once `copy_count` workers have registered in its term, and a seal only once one has.

**Cost.** Such a block holds up the ledger until then.

**Tests.** `a_restored_helper_signs_no_change_before_its_workers_show_the_withdrawal` and `a_restored_helper_seals_no_round_before_its_workers_show_the_pause`.
