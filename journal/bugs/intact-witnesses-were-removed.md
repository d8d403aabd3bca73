# Intact witnesses were removed

**Found by** a tester, a language model, on real processes.

**How it showed.** Two of four workers restarted during an operator's first setting, an approval. After a failover the change stayed deferred, although all workers ran.

**Cause.** A regression from the introduction of [witnesses](stale-workers-revive-an-approval.md). The two workers returned with default settings, and were removed as wiped.

**Fix.** [A witness has a disk ID](wiped-witness-counted.md), which it stores at its first start, before any setting.

**Cost.** None beyond that fix's.

**Test.** `workers_that_restart_during_the_first_setting_remain_witnesses`.
