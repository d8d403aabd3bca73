# Unusable workers counted as reached

**Found by** a tester (a language model), on real processes.

**How it showed.** Of 4 workers, 2 were drained or had failed disks, and still ran. The primary was cut from one of the other 2, which
both followers reached. It stayed the primary, and no upload was acked for 36 s of 40 s.

**Cause.** Coordinators compared only their numbers of check-ins, and 3 of 4 is within the tolerated share.

**Fix.** A check-in states whether its worker is active and has disk space. Coordinators first compare whether they reach `copy_count`
active workers, then whether as many of those have space, and only then the numbers. Each coordinator judges by its own `copy_count` and
sends the result, so all rank each other alike while that setting changes. Drains and cordons outlast a handover, so it gives no
reason to move back. With the tester's script, the primary changed, and the longest time without an ack was 2.7 s (one run).

**Cost.** `CheckIn` and `Fitness` each have two more bytes, in the RPC version of 0.4.0.

**Tests.** `a_primary_that_lacks_a_needed_worker_hands_over_once` and `leadership_settles_under_any_conditions_of_the_workers` in
`duet-control`, and `a_primary_that_is_cut_from_a_needed_worker_hands_over_beside_drained_workers`, `..._failed_disks` and `..._full_disks`
in the simulation.

**Still open.** No fix was tried for these cases, in which the primary stays although a follower could take uploads.

| Case | Cause | Expected failure |
|---|---|---|
| The disks fail after the primary has lost the healthy worker. | The primary keeps a faulty worker active for `copy_count`, and does not tell it of the fault. | `a_primary_that_is_cut_from_a_healthy_worker_hands_over_if_it_needs_a_faulty_one` |
| The needed worker is still cordoned when the cut begins, and has recovered. | Only a primary ends a cordon, so the worker goes on stating it. | `a_primary_hands_over_if_a_needed_worker_recovers_while_it_is_cut_off` |
| An operator of 300 workers has only `copy_count` usable ones. | A worker checks in every 3 s there, and counts for 1.5 s, so no follower is better for long enough. | `the_primary_of_a_large_operator_hands_over_if_it_lacks_a_needed_worker` |
