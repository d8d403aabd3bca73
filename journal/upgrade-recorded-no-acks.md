# The workers recorded no ack of an earlier release

**Found by** a tester that is a language model, on real processes.

**How it showed.** Version 0.3.0 acked 7 uploads after a backup. After the upgrade, and before any new upload, both operators were restored. The round was published without them.

**Cause.** Only a block of rules 3 that changed a round was recorded.

**Fix.** The block that moves a chain with any upload to rules 3 is recorded too.

**Cost.** A restore of both operators' coordinators to before the upgrade stops the deployment, even if no upload was acked since that backup.
A second tester showed that a rollback to 0.3.0 therefore stops the next upgrade, until the workers' records are removed. The fix stays, because a stop is better than a silent loss.
`an_upgrade_can_be_repeated_after_a_rollback_that_lost_no_ack` is expected to fail.

**Test.** `the_first_block_after_an_upgrade_is_acked_for_the_earlier_uploads`.
