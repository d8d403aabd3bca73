# The server's CPU outside the kernels

The targets for all server CPU per published update are 2.3 times the AES floor at 2,000,000 rows and 3.5 times at
200,000. Both are missed ([docs/reference/performance.md](../docs/reference/performance.md#the-whole-cluster)).
[baseline.md](baseline.md) has the combined effect of the changes below and of the kernels' changes. The last
section, [After 0.1.0](#after-010), has the later work on a Zen 5, and [io-cost.md](io-cost.md) continues it.

## Where the time goes

On the measured Zen 3, the floor at 2,000,000 rows is 59 ms and an update costs 288 ms.

| | Block times per (phone, row) | ms per update | Over the floor |
|---|---|---|---|
| The three kernels, each on an otherwise idle machine | 30 + 3.5 + 8.4 | 130 | 2.2 |
| The three kernels, with all 32 virtual CPUs busy | 41 + 5 + 17 | 195 | 3.3 |
| The cluster | 93 | 288 | 4.9 |

So the kernels alone exceed the target once all cores are busy. Shared AES units explain little of that: with 32 copies
of an AES loop at once, the median copy took 0.80 to 0.81 ns a block against 0.78 to 0.80 alone, and the slowest 1.56 ns.

One profile of the saturated cluster (`perf record -e cpu-clock -F 49` around `awkward-2m.toml`) agrees that the kernels
dominate. Block times are each share of the servers' measured CPU.

| Threads | Share of all samples | Block times per (phone, row) |
|---|---|---|
| `evaluate`, in the kernel | 57.9% | 55 |
| `fetch`, in the kernel | 19.0% | 18 |
| `check`, in the kernel | 6.1% | 6 |
| Those three pools, outside the kernels | 3.3% | 3 |
| Tokio: `memmove` 2.5%, BLAKE3 0.8%, socket copies 0.8%, AES-GCM 0.6%, clearing pages 0.6%, tmpfs writes 0.6% | 11.1% | 11 |
| The simulator | 2.6% | |

Removing everything but the kernels would leave 4.1 times the floor. The largest gap is the update kernel's: 55 block
times in the cluster against 30 alone. Contention for cache and memory and passes of fewer than 64 keys are the likely
causes, and were not separated. With 2 workers per operator and 3,000 sessions in progress, one run took 4.3 times the floor.

## Latency at 70% of capacity

Version 0.1.0 missed both p99 targets. Two observations:

- At 75 sessions a second an update cost 6.2 to 7.3 times the floor, against 4.9 at saturation, probably because batches
  and rounds are smaller. So 70% of the saturated rate keeps the cores far more than 70% busy.
- The first round's p99 was 165 to 260 ms for uploads and 1.0 to 2.6 s for fetches. The second, which overlaps a
  publication, had 283 to 489 ms and 3.0 to 4.5 s. Fetches have the lowest priority, and linger for up to 600 ms. Rounds of 700
  publish every 9 s, so a deployment with larger rounds spends less of its time in that state.

## Thread priorities

These runs and the allocator's were at 200,000 rows, on cloud virtual machines with noisy neighbors, one run each.
Six one-core workers per operator under saturating load built an evaluation backlog, because fetches ran ahead of
evaluation and kept admitting sessions.

| Niceness of check, evaluate, fetch | Seal to publish p50; max | Upload p50 | Fetch p50 |
|---|---|---|---|
| 0, 6, 2 | 9.6 s; 14.6 s | 599 ms | 1.4 s |
| 0, 2, 10 (chosen; the kernels were also slightly faster) | 3.7 s; 4.9 s | 291 ms | 2.9 s |

The queue now forms at the start of a session, before any work is spent on it.

## The allocator

On an 8-core machine with 4 workers per operator, first-touch page faults were 12 to 16% of all CPU in short runs. The
rest of the profile outside the kernels was flat: curve25519 about 7%, `memmove` 2%, BLAKE3 2%, AES-GCM 1.5%.

| mimalloc | Updates/s/core | Largest worker, MiB |
|---|---|---|
| Default | 44.2 | 884 |
| No huge pages (chosen) | 45.4 | 569 |
| Purge delay of 30 s | 44.1 | 794 |
| Both | 43.7 | 727 |

No setting changed the CPU measurably, so memory decided. Only the accumulators use huge pages.

## Changes that were not timed alone

- Accumulator tables are reused. Clearing and faulting them was 3% of a worker.
- `Payload` decodes in one copy.
- TLS handshakes use P-256 and X25519 in place of P-384.
- An evaluation pass holds at most one kernel batch of 64 keys, over ranges of 16,384 rows.
- The fetch linger rose from 1 to 2.5 µs a row.

## After 0.1.0

These runs were on a Zen 5 virtual machine with 32 virtual CPUs, shared with builds and tests at load averages of 20 to
200. The same binary varied by up to 25% between runs, and the measured block time from 0.37 to 0.59 ns, so the
multiple of the floor says little here. To compare small changes we divided a part's CPU by the update kernel's in the
same profile. Unless a row says otherwise, a run had 12 virtual CPUs and 2 workers per operator, and one of these loads:

| Load | Rows | Rounds | Sessions |
|---|---|---|---|
| Small | 200,000 | 3 of 2,500 | 512 in progress |
| Large | 2,000,000 | 2 of 700 | 400 in progress |
| 70% | 2,000,000 | 2 of 600 | 62 a second |

### The profile of 0.1.0

Seconds of server CPU on all 32 virtual CPUs, in one run of each saturated scenario:

| | 200,000 rows | 2,000,000 rows |
|---|---|---|
| Update kernel | 115 | 312 |
| Fetch kernel | 30 | 69 |
| Check kernel | 12 | 32 |
| System calls, mostly sockets and tmpfs | 37 | 44 |
| Page faults | 9 | 53 |
| `memmove` | 11 | 18 |
| curve25519 | 16 | 5 |
| BLAKE3 and AES-GCM | 13 | 16 |
| All else, with no item above 4 s | 35 | 41 |
| Total | 278 | 590 |
| The target, at 0.40 ns a block | 160 | 280 |

At 2,000,000 rows the update kernel alone exceeds the target, and at 200,000 the three kernels use all of it.

We had suspected small passes. They held 54 to 58 keys of 64, and saturated scans 49 to 60, so batching explains about
1% of the update kernel's time. It took 19 ns in the cluster, and 18 ns in `duet bench` while other work kept the machine
busy. So the gap is mostly a busy sibling hyperthread, and we did not try one shared pool or fewer threads.

Most of the page faults are a cost of start-up. This machine returns free memory to its host within seconds, and huge
pages then take 4.0 to 4.2 s for each GiB, against 0.05 s right after they were freed and 0.6 s for small pages. A run
of two rounds pays that in full, and a running cluster does not.

### Kept

| Change | Gain by itself |
|---|---|
| Versions and accumulators share one pool of huge-page tables, and an unused version gives up its table | Largest worker 2,550 to 2,070 MiB on 32 CPUs. No measurable gain in the fetch kernel. In the large load, start-up faults take about 28 s, where they took 7 to 18 s: 5 to 10% more CPU in that run. |
| Scans outrank the open round's passes unless there is a backlog | Fetch p99 at 70% from 2.0 and 2.6 s to 1.0 and 1.1 s. No change for uploads. |
| The leader pauses between scans while batches are assigned late | Median seal to publish in the small load was 3.1 to 4.8 s without it and 2.0 to 2.2 s with it. Fetch p99 there rose from about 1.1 to 1.7 s. |
| One scan range up to 500,000 rows, instead of two | Fetch threads outside the kernel from 1.4 s to 0.6 to 1.0 s of about 110 s |
| A sealed round's last pass waits for batches that are being loaded | Not timed alone |
| A pass's ranges follow the kernel's optimum and the thread count | Not timed in the cluster; 4% in the kernel |

A priority alone does not control admission. Once scans became cheaper, their seventh of a core admitted more sessions
than evaluation finished, and the backlog grew until uploads were refused. Hence the pause.

Finding a backlog took three attempts. "A full pass is waiting" was true for 23% of the scans at 70% load, and those
took up to 4.4 s. "Four passes without a pause" was false for 45% of the scans at saturation, because a late order
counts as a pause. The age of a segment when its batch is assigned is the wait itself.

### Dropped

| Change | Result |
|---|---|
| A fixed niceness of 10 for evaluation, with scans at 4 or 18 | Upload p99 at 70% within noise, and seal to publish at saturation 3.5 s against 2.4 s |
| Split batches, so that every pass has 64 keys | 62 keys a pass against 58, and no measurable gain. A worker could also hold more than one pass of unfinished batches while idle, and the scheduler would then not let it steal. |
| Check each thread's keys in one call, to read the challenge's table once (edbcc9b) | The check went from 0.11 to 0.14 of the update kernel's time at 200,000 rows, and did not change at 2,000,000 |
| Gather uploads for 30 ms instead of 8 | Half as many segments and about 100 MiB less, but only 1 to 2% of the CPU |
| `MIMALLOC_PURGE_DELAY=15000` | About 6% of Tokio's time, or 2% in all, for up to 130 MiB. That is near the noise, and the crate has no safe way to set it. |
| 2 builds and 3 shard loads at once, instead of 8 and 12 | Upload p99 200 ms against 149, and a slower publication, in one run |
| A pause of up to 3 passes instead of 1 s | No shorter publication in the large load, in one run |

Three more were estimated from the profile and not built: keeping an upload's opened key until its evaluation (3.5% at
200,000 rows if the receiving worker always evaluated it, which it does about half the time), decoding payloads without a
copy (0.7%), and caching verified tokens (0.5%).

### The result

Version 0.1.0 and 780be49, which also has the faster kernels, ran alternately, and every check passed. Cells list the
three runs in order.

| | 0.1.0 | 780be49 |
|---|---|---|
| Small: updates/s/server core | 46.6, 48.6, 44.1 | 57.3, 50.8, 51.7 |
| Small: fetch p99, s | 1.6, 1.2, 1.4 | 1.8, 1.7, 1.5 |
| Large: updates/s/server core | 5.48, 5.26, 5.65 | 6.80, 6.33, 6.10 |
| Large: fetch p99, s | 6.7, 12.2, 5.8 | 1.7, 1.9, 2.6 |
| Large: upload p99, s | 0.96, 0.87, 0.95 | 1.30, 0.99, 1.13 |
| Large: seal to publish, worst round, s | 8.2, 9.9, 8.9 | 8.8, 9.4, 9.8 |
| Large: largest worker, MiB | 2,647, 2,658, 2,657 | 2,155, 2,163, 2,172 |
| 70%: updates/s/server core | 5.84, 5.07, 5.00 | 5.52, 5.43, 5.32 |
| 70%: fetch p99, s | 2.6, 3.0, 3.9 | 1.0, 2.2, 1.0 |
| 70%: upload p99, ms | 365, 349, 532 | 405, 597, 402 |

Both CPU targets and the upload's p99 are still missed. On all 32 virtual CPUs, at a load average of 50, two runs of
`saturated-2m.toml` gave 6.8 updates/s/core, which is no better than the 6.9 to 7.3 of 0.1.0 an hour earlier on a quieter
machine. Their worst round took 12 to 13 s from seal to publish, against 7.5 to 8.5 s.

A scan releases about 20 phones at once, so their uploads arrive together, and the leader's check and the helper's run
one after the other. Running them at the same time needs a second call for each segment, and was not tried.

### A phone's session

`measure_session` on one virtual CPU, at a load average of 33, took a median of 9.6 to 10.6 ms at both sizes with the
phone's files on ext4, and 8.1 to 8.6 ms at 200,000 rows with them on tmpfs. The operating system took 58% of the
samples, for synced writes, sockets and threads. Keys, proof, training and TLS together take the rest, and no
function among them exceeds 3% of the session, so we changed nothing.

## The allocator

Once the kernels were narrow, page faults on message buffers were among the largest remaining costs. Each row is one run at 200,000 rows with 1,024
sessions in progress, on a Zen 5 with 32 virtual CPUs and the data on tmpfs. The rate includes the start of the cluster.

| Allocator | Updates/s/server core | Largest worker, MiB |
|---|---|---|
| mimalloc, returning freed memory at once | 64.6 | 504 |
| mimalloc, returning it after 10 s | 79.4 | 788 |
| jemalloc | 76.5 | 857 |
| jemalloc with one arena | 73.6 | 449 |
| mimalloc below 48 KiB, and one glibc heap above | 73.4 | 490 |

One thread allocates a buffer and another frees it, so a heap for each thread keeps several times the live buffers. The last row was chosen. It
equals jemalloc with one arena, which would need `make` to build and a page size fixed at build time. At 2,000,000 rows it lowered the largest worker from about 1,900
to about 1,550 MiB. In its profile, the largest cost in the operating system is the allocation of page cache for segments, at 2.7% of the workers' CPU time.
