# The ledgers end with different blocks of one height

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper signed the replacement of a block, and took a backup. It was restored from an older one and signed the original, which the leader committed. Before the next block
it was restored to the backup that ends with the replacement. The leader repeated `the signed header of block 8 differs from the computed header of block 8`, and no block was signed in the 40 s observed.

**Cause.** `Ledger::get_cosign_reply` compared only heights. At equal heights neither ledger adopted the other's checkpoint, and `check_checkpoint` would have refused it.

**Fix.** The helper asks for the leader's checkpoint if a proposal follows another block than its last, and a ledger under rules 3 accepts a co-signed checkpoint with another block of its height.
No adoption may drop a recorded block. If the helper has that block, the leader adopts the helper's checkpoint instead. A logged command that such an adoption has overtaken
fails without stopping the replica, and the scheduler looks for voided batches whenever the last header changes.

The check of an adoption knew only the releases that workers had reported at their registration. It now also knows the one of the latest plan.

**Cost.** While both ledgers end with the replacement of an acked block, the stopped leader requests the helper's checkpoint every second.

**Tests.** `a_helper_that_is_restored_to_the_replacement_of_the_last_block_signs_the_next` and `the_replacement_of_the_last_block_supersedes_the_commands_of_the_next` in
`crates/duet-ledger/tests/ledger/cosigning.rs`, `a_ledger_of_equal_height_may_have_the_block_that_the_last_one_replaced` and `the_helper_does_not_replace_a_last_block_whose_list_it_has_released`.
`the_helper_releases_no_second_total_and_no_partial_sum` expected an error for the successor of a forged block. It now expects the request for a checkpoint, and the refusal of the forged one.
Three cases ran once each on real processes: the helper had the replacement, or the leader had it, with or without a record of the original. All stalled without the fix and recovered with it.

**A forgotten block without an effect.** In one of 2,000 seeds the helper committed a block and lost its ledger before the leader had its signature. The leader was then paused, voided the block, and the helper signed the replacement.
Both blocks had the same state and no ack, and only the replacement was ever final. The simulation's checker allowed that only for a block that agrees on a change. It now also allows it, once, if the leader never committed the
block, the helper's ledger was lost, and the two headers differ only in the hash of the body. A voided block with uploads is as harmless, because it has no ack, but the checker would still report it.
