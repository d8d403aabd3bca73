# Coordinators failed after documented repairs

**Found by** testers that are language models. The project's own records had the second case, which the seeded simulation had been changed to avoid.

| How it showed | Cause | Fix | Test in `duet-consensus` |
|---|---|---|---|
| After a crash during a recovery, no primary was elected. | A learner had an entry that the only voter had not synced, and that set the voter's floor. | Only voters' logs set a floor. | `log_of_a_learner_sets_no_floor` |
| After a restore of the whole group, a member on a later backup counted toward commits without applying them, and then exited or blocked elections. | Its committed entries conflicted with the group's. The restored group could even use the same terms again. | A member compares each of the primary's log IDs with its commits, and sets a conflicting store aside. When no member runs, terms continue from the Unix time. | `later_copy_of_a_restored_group_is_set_aside` |
| An old member made a working group discard its stores. | A fast clock had given the old group the greater ID. | A recovery hears every address, and a stopped copy supersedes no running majority. | `old_copy_with_a_greater_group_id_supersedes_no_running_majority` |
| One flipped header bit stopped a member for good. | redb took it for an older format. | Two different versions in one header are corruption. | `flipped_bit_in_a_format_version_is_corruption` |

The seeded simulation again restores later backups after it has restored a whole group.

**Cost.** Terms are large numbers. If the clock is behind the terms of a later backup when a group is restored, that backup can still disturb the group.

The tester's script for the fast clock now stops in its set-up, because its second recovery waits for the coordinator that is down.
