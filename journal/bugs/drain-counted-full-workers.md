# A drain counted a full worker as one that stays

**Found by** a tester, which is a language model, on real processes.

**How it showed.** With three workers, one of them full, `duet drain` of another was accepted. No upload was acked in the next 75 s, and the command did not return.

**Cause.** The check excluded only cordoned and draining workers, and nothing repeated it during the drain.

**Fix.** The check also excludes full workers, and names them. While the command waits it names a shortage. If uploads have needed its worker for 15 s, it cancels the
drain and fails. The primary does not do that by itself, because it cannot know whether the administrator has been told that the disk may be erased.
The first attempt still reported success during such a shortage if no file was left to copy, which failed the test in 2 of 6 runs.

A second tester that is a language model found three faults in that cancellation. It did not fire if the drain's own copies filled all other workers, or if one's disk failed, because the drain
deferred that cordon. It also took `copy_count` from the administrator's file. The command now cancels during any shortage unless its own worker is cordoned, and the status has `copy_count`.
A third showed that this must include the drain of a full worker.

**Cost.** While all disks are full, every drain is refused. A worker that fills after the command has ended or was interrupted still stops uploads, until another
starts or `duet drain --cancel` runs.

**Tests.** `a_drain_is_refused_if_too_few_workers_with_space_would_stay`, `a_drain_is_cancelled_if_a_remaining_worker_fills_while_it_waits` and the three tests after it.
