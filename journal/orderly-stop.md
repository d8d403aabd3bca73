# An orderly stop

## The problem

A node exited at once on SIGTERM. In a rolling restart a phone's upload could be cut at one worker after another, and each primary's exit cost an election of over a second.
The worst run of 0.4.0 failed 121 of 3,102 sessions.

## Options

| Option | Why not, or result |
|---|---|
| Drain the worker through the primary first | It starts repairs for files that are back within a second. Not built. |
| Close the listener and send GOAWAY | A sleeping phone never answers it, so every stop would take the whole timeout. Not built. |
| **Refuse new requests before their body, and exit after the last answer or 3 s** | A refusal costs a phone 13 KB instead of an upload. |
| **A primary transfers its leadership, and waits 0.5 s at most** | |

## Results

An open loop of 72 sessions a second, about 80% of the capacity, with 200,000 rows, and 6 workers and 3 coordinators for each operator. Nodes and phones shared 4 hyperthreads of a Xeon
(Emerald Rapids) whose load average was 75 to 250. Old and new runs alternated. The new build also has [the fix for a new primary](bugs/new-primary-refused-uploads.md) and
faster kernels, so the gain is not that of this change alone. Cells are the larger p99 of fetches and uploads, in seconds.

| Fault | Before | After |
|---|---|---|
| A rolling restart of all 18 nodes without a delay | 4.8, 12.1 | 0.7, 2.6, 1.4 |
| Its failed sessions | 0 of 2,520 | 0 of 4,089 |
| The death of a worker or a primary, worst of four | 1.5, 8.9 | 1.1, 4.6, 1.4 |
| The first 15 s after a zone with the leader's primary falls silent | 3.2, 3.2 | 3.1, 3.3, 3.2 |

The second run of each column had the highest load average. No run reproduced the failed sessions of 0.4.0.

## Wrong guess

**That the refusal could omit `Retry-After`.** The protocol states it for every 503, and the checker of the clients' records reported each such refusal. It is sent again, which adds
a second for the 4 to 8% of sessions that meet a stopping worker. The table was measured without it.
