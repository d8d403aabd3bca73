# A worker ignored `memory.high`

**Found by** a tester that is a language model, with a mock cgroup. A review of the manifests found the Kubernetes case.

**How it showed.** A worker started under systemd's `MemoryHigh` of 300 MiB, and planned with the whole machine. The Kubernetes worker had no limit at all.

**Cause.** Only `memory.max` was read.

**Fix.** The lowest of both counts, and the manifest has a limit.

**Test.** `the_lowest_limit_on_the_path_to_the_process_counts`.
