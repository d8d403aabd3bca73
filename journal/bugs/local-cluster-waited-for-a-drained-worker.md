# A local cluster waited for a drained worker

**Found by** a tester that is a language model, on real processes.

**How it showed.** After `duet drain`, the next `duet local` printed nothing for 300 s, and then stopped every node.

**Cause.** It waited for every node's `/readyz`, which a draining or cordoned worker answers with 503.

**Fix.** `duet local` and `duet train` skip a worker that its primary lists in such a state. The simulator still waits for every node between two faults.

**Test.** `a_cluster_with_a_drained_worker_starts_again`.
