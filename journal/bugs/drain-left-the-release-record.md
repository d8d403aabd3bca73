# A drain left the release record behind

**Found by** a tester that is a language model.

**How it showed.** All workers were replaced by drains after a restart of the coordinators, with no round afterwards. `duet recover` then
adopted an old ledger, and version 3 was published twice. [Shards of another build](shards-of-another-build.md) has the second half of this
bug.

**Cause.** A worker got its record only with a reduce plan, which a new primary does not have. The record is no blob, so repair and drains
ignored it.

**Fix.** The primary sends every worker the latest release that a worker has reported or the chain has published, also one that its own
chain lacks. Workers report which record is durable, and a drain waits until `copy_count` active workers have one as late as the drained
worker's.

**Cost.** One small command and one event for each worker and round.

**Tests.** `a_release_record_is_copied_to_every_worker_and_a_drain_waits_for_it` and
`workers_without_any_release_record_get_that_of_the_latest_version` in `duet-control`.
