# Stale workers revive an approval

**Found by** a tester, a language model, on real processes.

**How it showed.** Two of four workers were down during a withdrawal. After a restore of the coordinators only those two started, and the withdrawn change was agreed.
The manual says to start all workers first.

**Cause.** A restored primary trusts the settings once `copy_count` workers have registered. None of those need have stored the withdrawal.

**Fix.** The approval names its [witnesses](../../docs/design/changes.md#approvals), so every backup that holds the approval holds their list. A later term needs a quorum of them to
endorse the change or to sign its block, and a withdrawal must reach a member of every quorum. A repeated approval adds a set of witnesses, and a withdrawal must
intersect the earlier sets too, because a backup can hold those. Ending every approval with its term was rejected, because each failover would need an administrator.

**Cost.** An approval must be repeated after an upgrade from 0.3.0, and after a failover without a quorum of its witnesses. If too many witnesses are gone,
`duet withdraw` applies but fails, until the first approval after an agreed change. Each status carries up to 169 bytes for each set of witnesses, and 16 more for each change of the sets.

**Limit.** A worker whose own disk is restored to a time between the approval and the withdrawal [counts as a witness](restored-worker-counts-as-a-witness.md).

**Tests.** `a_withdrawal_outlasts_a_restore_if_workers_that_missed_it_start_first`, `a_withdrawal_fails_if_only_workers_that_missed_the_approval_store_it`,
`a_worker_that_has_lost_its_disk_is_no_witness_of_an_approval`, `an_approval_outlasts_a_failover_with_one_dead_worker_and_can_be_repeated_with_two` and
`every_quorum_of_witnesses_includes_a_worker_with_the_withdrawal`.
