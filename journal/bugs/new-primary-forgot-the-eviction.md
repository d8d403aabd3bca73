# A new primary forgot the state of an eviction

**Found by** language models: the late resumption by a tester on real processes, and the rest from the code. No release had it.

**How it showed.**

- After a change of primary, evicted versions were copied again only after an hour, even if a worker returned.
- If a returned worker failed again, acks stopped for 7 to 9 s, and a new primary started the eviction from nothing.
- The hourly retry ended an eviction 5 s after briefly full disks had extended it. After a worker's return late in that hour, the retry also discarded the previous size early.

**Cause.** Only the primary's memory held the number of workers at the eviction and its size at a worker's return. The primary examined the disks every 5 s.
The hour started again only if one of those polls found the disks full.

**Fix.** The ledger holds the eviction's end, its number of workers and whether it is suspended. During a suspension the primary checks for full disks every 100 ms.
Briefly full disks and a suspension each start the hour again. In three runs on real processes, the disks were full for 0.5 s after the second failure.

**Cost.** In ledger format 3, `SetEviction` replaces `SetEvictionEnd`, and a snapshot has 5 more bytes. Disks that are full for only a moment now resume a suspended eviction more often.
A phone that is refused in that half second still waits 5 s. Each new primary starts the hour again.

**Tests.** `a_worker_that_returns_during_a_change_of_primary_ends_an_eviction` on real processes, `a_new_primary_ends_an_eviction_when_a_worker_returns` and
`the_hourly_retry_does_not_end_an_eviction_that_was_just_extended` fail without the fix. Also `an_eviction_resumes_at_once_if_the_disks_fill_after_a_workers_return`,
`only_a_suspended_eviction_with_full_disks_precedes_the_routine_poll` and `an_eviction_can_resume_for_an_hour_after_a_late_return`.
