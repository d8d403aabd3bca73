# The workers recorded no ack of an earlier release

**Found by** a tester that is a language model, on real processes.

**How it showed.** Version 0.3.0 acked 7 uploads after a backup. After the upgrade, and before any new upload, both operators were restored. The round was published without them.

**Cause.** Only a block of rules 3 that changed a round was recorded.

**Fix.** The block that moves a chain with any upload to rules 3 is recorded too.

The first version recorded that block under its proposer's term. A second tester showed that a rollback to 0.3.0 then stopped the next upgrade. The record now has a fixed term ID,
so every chain that an earlier release has brought to the same height or beyond covers it.

**Cost.** A restore of both operators' coordinators to a lower height than that of the upgrade stops the deployment, even if no upload was acked since that backup.
So does a second upgrade below that height. Acks that a rollback to an old backup has lost are not noticed once 0.3.0 has passed that height.

**Tests.** `the_first_block_after_an_upgrade_is_acked_for_the_earlier_uploads`, `an_upgrade_can_be_repeated_after_a_rollback_that_lost_no_ack` and
`a_chain_of_an_earlier_release_covers_the_upgrade_only_from_its_height_on`. With real processes of 0.3.0, a second upgrade kept a pause or a resume from the time of the rollback.
