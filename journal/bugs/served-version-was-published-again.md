# A served version was published again with other rows

**Found by** a tester that is a language model, on real processes.

**How it showed.** A sync took 700 ms on all workers. A phone fetched version 2 and an audit saved it. All nodes were then killed, and the coordinators returned to backups.
`duet abandon` continued from version 1 and published a second version 2, without the upload that the first had.

**Cause.** A worker served a version as soon as it was announced, and wrote the version's record and block in the background.

**Fix.** `worker/model_record.rs` now stands between the primary's announcement and every use of a version, `/v2/versions` included. It passes a version on once this worker's disk has
the record and the block, or two other workers of either operator confirm that theirs do. The loss report fails while a registered worker has not sent its record. It used to skip that worker.
[The design](../recording-versions.md) has the alternatives and the cost.

**Test.** `a_version_is_served_only_once_workers_have_recorded_it`. The tester's script now continues from version 2, and its audit passes.
