# A removed worker hid a wrong clock or an outdated deployment

**Found by** a tester that is a language model, on real processes.

**How it showed.** A phone whose stored worker had been removed got `Unavailable` in every session, in place of `WrongClock` or
`OutdatedDeployment`.

**Cause.** A diagnosis needs every tried worker to fail alike, and only an ack or a deferral replaced the stored one.

**Fix.** A failed connection counts only if the deployment file lists its worker.

**Cost.** None.

**Test.** `a_stored_worker_that_was_removed_does_not_hide_the_diagnosis`.
