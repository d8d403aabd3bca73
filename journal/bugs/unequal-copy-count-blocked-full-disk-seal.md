# An unequal `copy_count` blocked the seal of a round that filled the disks

A tester, which is a language model, gave the helper 3 workers and `copy_count = 3`, and the leader 2. The open round filled one of the helper's disks,
so uploads were refused, but the round was not sealed.

The leader judged the helper's workers by its own `copy_count`. It now uses the shortage that the helper reports, which is also what refuses uploads.

Test: `the_other_operator_judges_its_disks_by_its_own_copy_count`.
