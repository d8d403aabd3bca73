# Drained workers confirmed a setting

**Found by** a tester, a language model, on real processes.

**How it showed.** Two workers were drained, and the other two were stopped or had full disks. A withdrawal and a pause succeeded. After the drained disks were erased and the
coordinators restored, the withdrawn change was published and uploads were acked.

**Cause.** Draining workers were asked last, but their copies counted towards `copy_count`.

**Fix.** Only workers that the ledger does not list as draining count.

**Test.** `draining_workers_do_not_count_as_copies_of_a_setting`.
