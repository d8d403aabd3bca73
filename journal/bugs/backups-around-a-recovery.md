# Backups from before and after a recovery have no quorum

**Found by** a tester that is a language model, on real processes.

**How it shows.** Two coordinators are restored from before a `duet recover`, and one from after it. The status says `quorum lost`. Another `duet recover` repairs that, and no ack is lost.

**Cause.** Members that start together follow the greatest group ID, even if only a minority has it (`get_current_group`). The other two set their stores aside.

**Not fixed.** Any rule that elects a primary here can lose committed entries. After a recovery, consider two histories of the members A, B and C:

1. All three stop. B and C are restored from before the recovery.
2. A stops. B and C commit more entries, stop, and are started on copies from before the recovery.

The three disks are the same in both, so a rule must act alike. In the second, every log lacks the last commits. Today the group stops, and continues with them if B and C get their
current directories back. Most disks of the current group are missing, and only an administrator can know that they will not return, which is what `duet recover` states.

| Rule | Result |
|---|---|
| A member that sets its store aside requests a recovery by itself | Implemented and removed. In the second history it elected a primary. It would also continue from an old copy that has the greater group ID, as after a wrong clock or a restore of all members to before the recovery. |
| The same, if the newer group's log contains the other logs | Not implemented. It excludes the old copy but not the second history, and cannot be checked once the log is compacted. |
| Follow the majority's group | Not implemented. It discards every commit since the recovery, in both histories. |

Two restored disks within one group [lose such entries too](../raft-restart.md#the-restart-rule), but there nothing shows the restore. Here the group IDs do.

**Test.** `coordinators_that_are_restored_from_before_and_after_a_recovery_elect_a_primary` is expected to fail. `minority_of_a_recreated_group_elects_no_primary_without_a_request` runs the second history,
and failed with the first rule.
