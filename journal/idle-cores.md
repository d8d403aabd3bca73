# What the workers of a saturated fleet wait for

## The problem

33 workers of 4 Zen 4 hyperthreads for each operator refused 77,000 fetches in a round of 61 s, while the leader's workers had nothing to run for 8 to 10% of the time. Samples of each worker at 4 Hz
showed that the evaluating workers' idle time followed the number of serving workers, and little else.

| The leader's serving workers, at 8 bits | Evaluating workers without input | Acks a second |
|---|---|---|
| 9 | about 38% | 2,200 to 2,550 |
| 11 | about 20% | 2,950 to 3,150 |
| 12 | about 8% | 3,200 to 3,550 |

The first guesses were the windows and the choice of neighbors. But both roles had full batches, and the idle time was spread evenly over the evaluating workers.

## The balance of the roles

The primary took 45 s from 9 to 12, and later fell back to 11 for the remaining 55 s. That had three causes.

- Utilization was the process's time over that plus the idle time. A serving worker's process has less than half of its cores, because the network and the hypervisor take the rest. Its idle time thus counted double.
- The mean of 15 s included a publication, during which only the evaluating workers are busy.
- Half a step was rounded from the current count each time, so a need for less than one whole worker never moved any.

Utilization is now 1 minus the spare share of the cores, the primary takes each worker's median, and it chooses the count with the highest predicted throughput if that gains 2%.
These are the recorded samples under both measures, with the best count by each.

| Serving workers | Old utilizations, serving and evaluating | Best count | New | Best count |
|---|---|---|---|---|
| 9, at 16 bits | 0.82, 0.82 | 9 | 0.92, 0.87 | 10 |
| 9, after the change to 8 bits | 0.85, 0.58 | 12 | 0.92, 0.62 | 12 |
| 12, with a publication | 0.75, 0.88 | 11 | 0.91, 0.92 | 12 |
| 11 | 0.81, 0.82 | 11 | 0.91, 0.85 | 12 |

Letting a worker take part of the other role was not built. It would pay for a table and an accumulator, and at 33 workers the best whole count is within about 3% of the best fraction.

## Inside a pass

`rayon` splits a pass into about 8 pieces, and splits further only when one is stolen. If the I/O threads preempt a thread in its last piece, the other three wait. These are 60 alternating passes of 32 keys
at 2,000,000 rows, on 4 Zen 5 hyperthreads beside one core of short bursts.

| Most chunks in a piece | Unlimited | 16 | 4 | 1 |
|---|---|---|---|---|
| Milliseconds a pass | 126.1 | 118.8 | 118.5 | 121.1 |

A pass costs as much as the next multiple of 4 keys, and the fleet's had 28.9 on average. A segment of more than 4 uploads now lingers up to twice as long for a multiple of 4. By count that saves up to 5% of the
evaluation. It was not timed by itself.

## What remains

A publication lowers the acks by about a quarter for 6 s, most of which is its own work. The helper has less to do for each update, so it is idle while the leader is the limit.
