# A worker that cannot reach its coordinators times out

**Found** in the project's own records.

**How it shows.** The worker leaves service, although it reaches other workers that could carry its calls.

**Cause.** It does not try another worker as a proxy when its own link to the primary fails.

**Not fixed.** No fix has been tried.

**Test.** `a_worker_reaches_its_primary_through_a_proxy` is expected to fail.
