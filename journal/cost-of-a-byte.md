# The cost of a byte

## The problem

On the fleet the leader spent 7.7 ms of each update outside the evaluation and the scans, 5.1 of them in the operating system
([the round on separate machines](round-on-separate-machines.md)). A round of 26 s needs about 3.5. **That is missed: the changes below save an estimated 0.6 ms.**

## Where it goes

This is `perf record -a -g` for 10 s on two of the leader's Zen 4 workers, before these changes. Cells are percent of the samples, which include the idle ones and omit what the hypervisor withheld.

| | Serving | Evaluating |
|---|---|---|
| Scans or evaluation | 22 | 78 |
| The overlay's process, its kernel threads and interrupts | 23 | 7 |
| Duet's socket calls | 2.3 | 0.6 |
| Writing files, mostly the first touch of new page cache | 2.2, and at least 4.6 on another worker | 1.0 |
| Ed25519, X25519 and P-256 | 5.3 | 0 |
| Copies and allocation | 4.5 | 0.5 |
| h2, rustls, tokio and Duet's own code in the I/O threads | 7.3 | 0.7 |
| AES-GCM and BLAKE3 | 2.5 | 1.0 |

The serving worker handled 42 packets and 550 KB for each session. The overlay is the largest part, and is not Duet's.

## Two machines

**The question:** does the overlay's cost follow the bytes or the packets, does the congestion control change it, and how much is the disk? One machine has neither the overlay nor the hypervisor's share.

Two pairs of 4-core machines ran a C program with four spinning threads beside each load. Cells are the cores that the spinning threads lost, so they include the hypervisor's time. Each is the range over the machines of the
mean of three alternating runs of 5 s. The baseline itself varied by 0.1 core.

| Load | Sender | Receiver |
|---|---|---|
| 30 messages of 5 MiB a second, BBR | 0.7 to 0.9 | 0.9 |
| The same with CUBIC | 0.6 to 0.8 | 0.9 |
| 4,000 writes of 12 KiB a second | 0.9 to 1.0 | 0.8 to 0.9 |
| 4,000 writes of 100 bytes a second | 0.9 | 0.7 to 0.8 |

| 30 synced files of 5 MiB a second, deleted later | Lost cores | System time for one upload's copy, ms |
|---|---|---|
| In the page cache | 0.2 to 0.5 | 0.43, and twice 0.09 |
| Evicted after the sync | 0.0 to 0.2 | 0.09 |
| Direct I/O | 0.0 to 0.1 | 0.03 |

- Bulk bytes cost 5 to 6 µs a KB at each end, which is ten times a loopback socket. The leader's 890 KB of ends alone are then 4 to 5 ms, so **no design with two copies in each operator reaches 3.5 ms on this network**.
- We guessed that small packets were nearly free, and then that they were the whole cost. Both were wrong. A lone packet costs 200 µs, but the fleet's serving worker moved 21,000 a second on 1.4 cores, so a further one there is cheap.
- The machines return free pages to their host within seconds, and a publication frees a round's segments at once. Each new page of cache is then a fault in the host.

## Kept

| Change | Its own gain for each update |
|---|---|
| A segment's copy that no first pass uses is evicted after its sync, so the next write reuses its pages | 0.34 ms in each operator, by the table above. On a shared machine the page faults varied more than that. |
| The proof and the transfers stay on the worker that combines the checks (`KeyTerms`) | 17 KB less among the leader's workers, and 26 KB with the range check. By the table that is 0.2 and 0.3 ms. It was not timed. |
| Verified tokens are cached | 0.07 ms at the leader: the curves took 1.38, 1.26 and 1.54 times the helper's, and then 1.04, 1.15 and 1.26, in alternating runs. |
| [A compact key](compact-key.md) | Three fifths of all bytes, but only after the ranking rule's first epoch |

The evaluating worker's copy stays cached, because a further pass reads it between the seal and the publication. Evicting it too would save another 0.34 ms here, and nothing on a host that keeps its pages.
A pass that is spread over the serving workers now reads their copies from the device, which was not timed.

## Not built

| Option | Estimate |
|---|---|
| Direct I/O | 0.06 ms more than eviction, for aligned buffers and a file system that supports it |
| CUBIC between workers | Within the noise above |
| The helper's second copy on the worker that has its levels | Up to 86 KB of the helper's 700. A segment's levels are on several workers, so a third of that is more likely. |
| AWS-LC, or batches of signatures | 0.2 ms and 0.06 ms, by the unit costs in [io-cost.md](io-cost.md) |
| Fewer hashes | All of BLAKE3 is 0.13 ms at the leader. |
| TLS records of 16 KB from phones, in place of 4 | At most 0.3 ms. A slow uplink needs the short ones, and an option for the load generator alone would only flatter the benchmark. |
| Immediate TCP acks for phones | With an MTU of 60,000, every second session resends a packet before the delayed ack, which is about 12 KB. Ordinary packets are acked in pairs. |
| A cheaper load generator | Its profile is flat: 46% for keys, 14% for their verification and 9% for sealing. `--pregenerate` removes the first. |

Egress with full keys stays at 274 KB. Nothing in it is redundant but about 3 KB of tokens, TLS and the ack's padding.

## 200,000 rows on one-thread workers

0.5.0 had published 8% fewer updates a CPU-second than 0.4.0 over a whole short run. One profile of each in the steady state, with 2 such workers for each operator and Gaussian values of deviation 1, did not show that:
the workers took 7.2 ms for an update against 7.6 ms in 0.4.0. Nor did one whole run of each with deviation 7, in which the servers took 11.1 ms against 12.5. Both pairs ran on ext4 on a busy Zen 5, and
the earlier runs on tmpfs with AVX2, so the cause of the 8% is not known.

## With every row checked

This is one profile of a release build at `004d95eb` on a busy Zen 5, under the ranking rule with full keys: 200,000 rows, 3 rounds of 1,500, and 2 workers of two threads in each operator, on tmpfs.

| Threads | ms an update | Largest parts, in ms |
|---|---|---|
| Evaluation | 20.8 | Kernels 19.9 |
| I/O | 4.9 | Operating system 2.2, copies 0.4, AES-GCM 0.3, BLAKE3 0.25 |
| Publication and index | 2.2 | These follow the rounds, and not the updates. |
| Opening and decoding | 1.5 | X25519 and Ed25519 0.7, BLAKE3 0.15, the code's parity 0.2 |
| Scans | 1.1 | |

No function outside the kernels reaches 2% of the total, so none was changed. Partly filled vectors cost 1 to 2% of the keys, and no key was evaluated twice by a hedged call.
The largest waste was that 21 to 24% of the keys had two passes, which [predicting their round](round-prediction.md) mostly avoids.
