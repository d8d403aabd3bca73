# Recording a version before it is served

**Problem.** After the loss of all coordinators, the deployment continues from the latest version that a worker has recorded. A version that was served and not recorded
[got a second content](bugs/served-version-was-published-again.md). The options were compared by reasoning, and only the chosen one was built.

| Option | Verdict |
|---|---|
| Skip the version numbers that may have been served | Every blob's name, the retention and the audit assume consecutive versions, and the served rows would still roll back. |
| The primary announces a version once `copy_count` workers have recorded it | A new primary would not know whether that had happened. It needs a further Raft commit for each version, or has no head while its workers are down. |
| Each worker waits for its own disk | A worker with a full or slow disk would stop serving, and one operator's failed disks would stop the fetches of a new version. |
| **Each worker waits for its own disk, or for two other workers** | Chosen. It asks up to three neighbors of each operator after 250 ms. |

A fetch and an audit involve a worker of each operator, so they rest on at least two copies, like an ack at the default `copy_count`. A single read of `/v2/versions` can rest on one.

The block is needed beside the record. Without it a restored ledger looks complete, and `duet confirm-ledger` would let it publish that number again.

**Cost.** The load of a version starts one durable write later. The two files are written at the same time, as before, and no format changes. A version is not served while fewer than two
workers of both operators together can write, except by a worker that can. RPC 5 has two more methods.

**What stays.** An administrator's `duet status` and `duet model export` ask the primary, and can show a version one write before it is recorded.
