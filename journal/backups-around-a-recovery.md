# Backups from before and after a recovery have no quorum

**Found by** a tester that is a language model, on real processes.

**How it shows.** Two coordinators are restored from before a `duet recover`, and one from after it. The status says `quorum lost`. Another `duet recover` repairs that, and no ack is lost.

**Cause.** Members that start together follow the greatest group ID, even if only a minority has it (`get_current_group`). The other two set their stores aside.

**Not fixed.** No fix has been tried. Following the majority would discard the newer ledger, so the remaining member would have to start a recovery by itself.

**Test.** `coordinators_that_are_restored_from_before_and_after_a_recovery_elect_a_primary` is expected to fail.
