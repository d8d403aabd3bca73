# The ledgers end with different blocks of one height

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper signed the replacement of a block, and took a backup. It was restored from an older one and signed the original, which the leader committed. Before the next block
it was restored to the backup that ends with the replacement. The leader repeated `the signed header of block 8 differs from the computed header of block 8`, and no block was signed in the 40 s observed.

**Cause.** `Ledger::get_cosign_reply` compares only heights. At equal heights neither ledger adopts the other's checkpoint, and `check_checkpoint` would refuse it.

**Status.** Open, and no fix was tried. With the helper restored to a backup from before the replacement instead, the deployment recovers.

**Test.** `a_helper_that_is_restored_to_the_replacement_of_the_last_block_signs_the_next` in `crates/duet-ledger/tests/ledger/cosigning.rs`, which is expected to fail.
