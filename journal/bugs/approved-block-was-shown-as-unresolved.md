# An approved block was shown as unresolved

**Found by** a reviewer that is a language model. `a_block_of_0_3_0_with_a_change_waits_for_each_operators_decision` timed out in 1 of 14 runs on a busy machine, while it waited for a status.

**Cause.** The leader finds its objection, asks the helper for its height, and then records the block as unresolved. A `duet resolve --approve` during that call cleared the record, and
the stale objection then set it again. The leader's status asked for a resolution that it already had, and hid that the helper must resolve the block. The block itself could still be signed.

**Fix.** `review_objection` records nothing for a missing approval that the administrator has since given.

**Test.** `an_objection_from_before_the_approval_of_a_block_leaves_it_resolved` fails without the fix. The logs of the failed run were not kept, so its cause is inferred from the code.
