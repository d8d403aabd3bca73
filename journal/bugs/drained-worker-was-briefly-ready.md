# A drained worker was briefly ready after a restart

**Found by** a tester, which is a language model, on real processes.

**How it showed.** `/readyz` answered 200 for up to 40 ms in 6 of 24 restarts.

**Cause.** The state of a worker is `Active` by default, and its first directory can predate its registration.

**Fix.** A worker becomes ready only when a directory lists it.

**Cost.** A worker can be ready one refresh of the directory later.

**Tests.** `a_drained_worker_is_never_ready_after_a_restart`.
