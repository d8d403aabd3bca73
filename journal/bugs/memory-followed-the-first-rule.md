# A worker's memory followed the deployment's first rule and geometry

**Found by** a tester and a reviewer that are language models.

**How it showed.** After a growth into smaller sections, or a switch from `app_supplied` to `ranking`, a worker with enough memory exited at its start.
By reading: after a switch to `ranking` at 2,000,000 rows and 1,750 MiB, phones kept budgets of 261 MiB where 43 were left.

**Cause.** The check at the start and the phones' budgets used the parameters of the deployment file.

**Fix.** A worker refuses to start only below 448 MiB, and the primary judges the rest. The budgets fit every rule that the worker could run.

**Tests.** `the_first_rule_refuses_only_a_worker_that_no_later_rule_or_geometry_would_fit` and `phones_get_no_memory_that_a_change_of_the_rule_would_need`.
