# A restored helper refused a block that it had signed

**Found by** the seeded simulation, in 1 of 1,200 seeds.

**How it showed.** The helper signed a block that ended the epoch, and its coordinators were restored before the leader had the signature. It then signed that block's replacement.
Two blocks of one height had both signatures. The first had acked nothing.

**Cause.** A new primary [refuses to end an epoch](early-epoch-after-a-failover.md) in its first 10 s, also if its lost log held that block.

**Fix.** A primary that adopts the leader's checkpoint exempts the block that is pending then, once in its term.

**Cost.** After a restore, the helper can end one epoch up to 10 s early in each term in which it adopts a checkpoint. `a_restored_helper_accepts_no_early_epoch` is expected to fail.
Waiting instead would stop acks and publication for that time.

**Limits.** A restore to exactly the preceding block needs no adoption, and a pause can still void such a block. The ledgers then [agree on one of the two](different-blocks-of-one-height.md).

**Test.** `a_restored_helper_signs_a_block_that_ends_the_epoch_again`. The tests of voided publications had relied on this refusal. They now inject objections until the replacement is signed, as a reviewer that is a language model required.
