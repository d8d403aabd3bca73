# A changed rule bypassed the check of a worker's memory

**Found by** a tester that is a language model, on real processes.

**How it showed.** After `duet parameters --rule app_supplied`, a worker at 1,000,000 rows accepted 1,205 MiB, where that rule requires 2,636 MiB. With 3,000 phones a round it failed to allocate and aborted.

**Cause.** The [minimum](crash-at-the-minimum-memory.md) used the rule in the deployment file, which never changes.

**Fix.** Each worker reports whether it has the memory for `app_supplied`, and the primary refuses to approve that rule while one does not. The primary's status names the
rule in force, so a worker that joins later with too little exits with the usual error. A worker that has enough gives phones none of it, because its limits are fixed at its start.

**Cost.** Under the built-in rule, a worker a little above the minimum of `app_supplied` admits fewer requests than before, and than one a little below it.
A worker with too little registers before it exits. `duet status --json` has the new field `lacks_memory_for_wide_rows` for each worker.

**Tests.** `no_worker_runs_below_the_minimum_memory_of_a_changed_rule` and `phones_get_no_memory_that_a_change_of_the_rule_would_need`.

**Still open.** A second tester showed that the memory is checked when an operator approves, and not when it signs. Workers that restart with less in between exit at the second approval.
`a_worker_whose_limit_falls_between_two_approvals_keeps_running` is expected to fail.
