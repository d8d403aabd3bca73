# A directory on which 0.2.2 had run `duet recover` did not start

**Found by** a tester that is a language model, on real processes.

**How it showed.** After the upgrade the coordinator exited with `its ledger cannot be verified`.

**Cause.** Such a directory holds the request for a recovery and no store. The test of its owner took the request for a store.

**Fix.** That test reads the ledger only if there is a store. It has no cost.

**Test.** `a_directory_that_0_2_2_has_prepared_for_a_recovery_is_bound`.
