# Each short return of a worker restarted an eviction

**Found by** a tester that is a language model, on real processes. No release had it.

**How it showed.** One of three workers had a small disk, and another ran for 7 s in every 50 s. Uploads stopped for 37 to 46 s after each return.

**Cause.** A worker's return ends an eviction. Repair then filled the small disk again, and the next eviction started from nothing, with one halving every 10 s.

**Fix.** A worker's return only suspends an eviction. If the disks fill within an hour, it resumes at its previous size.
Keeping the eviction despite the return was rejected, because the evicted versions would lack copies for an hour.

**Cost.** If the added worker has room for only some of the evicted versions, all of them stay evicted for an hour.

**Tests.** `an_eviction_resumes_at_once_if_the_disks_fill_after_a_workers_return` and `an_eviction_does_not_resume_after_an_hour_with_space`.

The delay of the resumption and its loss with the primary were [another bug](new-primary-forgot-the-eviction.md).
