# Each short return of a worker restarted an eviction

**Found by** a tester that is a language model, on real processes. No release had it.

**How it showed.** One of three workers had a small disk, and another ran for 7 s in every 50 s. Uploads stopped for 37 to 46 s after each return.

**Cause.** A worker's return ends an eviction. Repair then filled the small disk again, and the next eviction started from nothing, with one halving every 10 s.

**Fix.** The primary remembers the size of an eviction that a worker's return ended. If the disks fill within an hour, it resumes at that size at the next poll.
Keeping the eviction despite the return was rejected, because the evicted versions would lack copies for an hour.

**Cost.** If the added worker has room for only some of the evicted versions, all of them stay evicted for an hour.

**Tests.** `an_eviction_resumes_at_once_if_the_disks_fill_after_a_workers_return` and `an_eviction_does_not_resume_after_an_hour_with_space`.

**Still open.** The primary polls every 5 s and a refused phone waits, so the same case has gaps of 7 to 9 s between acks. A new primary does not know the previous size.
