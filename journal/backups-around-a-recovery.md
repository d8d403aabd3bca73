# Backups from before and after a recovery have no quorum

**Found by** a tester that is a language model, on real processes.

**How it shows.** Two coordinators are restored from before a `duet recover`, and one from after it. The status says `quorum lost`. Another `duet recover` repairs that, and no ack is lost.

**Cause.** Members that start together follow the greatest group ID, even if only a minority has it (`get_current_group`). The other two set their stores aside.

**Not fixed.** Two designs were examined, and neither was implemented. Following the majority would discard the newer ledger. A member that sets its store aside could instead request
a recovery by itself, which the group drops if it has a quorum. But a wrong clock can give an old copy the greater group ID, and the reports do not tell that case from this one. The operator
would then continue from the old copy unnoticed, where it now stops with both newer stores set aside. Most disks of the newer group are lost here, which always takes `duet recover`.

**Test.** `coordinators_that_are_restored_from_before_and_after_a_recovery_elect_a_primary` is expected to fail.
