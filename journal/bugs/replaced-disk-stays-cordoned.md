# A worker whose disk is replaced while it runs stays cordoned

**Found by** a tester that is a language model, on real processes.

**How it shows.** A worker's data directory disappears, and an empty one takes its path. The worker is still cordoned as `disk_failed` 45 s later. It returns if the old
directory does.

**Cause.** The worker creates its `blobs-v1-*` directory only at its start (`worker/storage/disk.rs`), so every probe fails.

**Not fixed.** A worker that created the directory again could write into an empty mount point while its disk is detached. The documented replacement stops the worker first.

**Test.** `a_worker_returns_after_its_disk_is_replaced_while_it_runs` is expected to fail.
