# Unequal retention halved the copies of old lists and models

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper retained 20 lists and the leader more. Two of the leader's four workers lost their disks. Half of the sampled exports of listed
models then failed, and 17 of 42 returning phones got `a published list is unreachable` at every attempt, some of them for an upload in an intact list.

**Cause.** A blob that only one operator retained was garbage at the other, so it had `copy_count` copies and not twice that. The search for an old upload ended
at the first unreachable list. A model counted as missing only if all its shards were gone.

**Fix.**

- A blob is garbage only if neither operator retains it, and each operator repairs what either retains. That also copies what an earlier release deleted at one operator.
- An operator reports, lists and serves only what its own policy retains, so the two cannot prolong each other's retention.
- Before the other's first report, as after a recovery, an operator deletes no version and requires only its own.
- The reserve on each disk lets sealed rounds be published, but full disks would leave an open round below the minimum size for good. So an operator whose full disks
  stop uploads evicts what it stores only for the other, and logs that in its ledger. It tries to copy those versions again after an hour.
- After an unreachable list, the remaining lists are searched concurrently. The answer is the ack or `unavailable`, never a rejection.
- The operators compare which shards they lack, and a model is missing if both lack the same one.

**Cost.** Both operators need disks for the larger retention. Deletions wait up to 5 s for the other's report. Evicted versions have only `copy_count` copies, and
disks that stay too small stop uploads briefly each hour. Ledger format 3 has one more command and two changed fields, and `FindMissingVersions` names shards.

**Tests.** In `crates/duet/tests/cli/retention.rs`: `versions_that_one_operator_retains_survive_the_loss_of_its_worker_disks` and the three tests after it.
In `crates/duet/tests/promises/late_retry.rs`: `a_lost_list_withholds_no_ack_of_a_later_list_and_causes_no_rejection`.
`versions_that_only_the_other_operator_retains_are_stored_and_not_listed` replaces a ledger test that asserted the bug.
