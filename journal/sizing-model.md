# The model behind `duet plan`

## The problem

The sizing table in the docs was a set of formulas for 2,000,000 rows. It knew nothing of ranges or recommendations, and its constants were copies of the workers', which had changed since.

## The choice

Whatever the code already determines is computed by that code: memory and the number of ranges (`duet_control::memory`), the reserve (`DiskReserve`), and the sizes of requests and answers.
Only processor time is fitted. Timing the kernels on the spot, as `duet bench` does, was the alternative. It would miss half of the cost, which is moving bytes, and it would describe the planner's machine.

An operator's time for an update, in Zen 5 hyperthreads at saturation, is

`9 ms + rows × (6.2 ns, or 8.2 with the range check) + 12 ns × bytes among its workers`.

The split between the constant and the rows comes from [the profile of a round](where-the-time-goes.md), and the last term from the overlay's [cost of a byte](cost-of-a-byte.md), at both ends.

## Against the measured runs

All had 2,000,000 rows, rounds of 200,000, and 132 saturated cores in each operator. The constants and the speed of a Zen 4 were **fitted to these runs**, so the cores agree by construction. No traffic figure is fitted.

| Run | Round | Planned cores | Egress for each update, measured and planned | Among the leader's workers, measured and planned |
|---|---|---|---|---|
| Zen 5, Gaussian values | 36.4 s | 132 | 274 and 270 KB | 210 and 215 KB |
| Zen 5, the ranking rule | 42.4 s | 132 | 293 and 278 KB | |
| Zen 4, Gaussian values | 61.2 s | 131 | 276 and 270 KB | 215 and 214 KB |

One later run was not part of the fit: 30,000,000 rows, 5 ranges, rounds of 15,000 and 72 Zen 5 cores in each operator, at 232 updates a second in its third round. The plan for that rate has 5 ranges
and 67 saturated cores, 7% fewer. Its 5.4 GiB for a worker is 24% above the measured peak of 4.4.

## What is not measured

A refresh is taken to cost a session's constant and a scan of the model and of the index; it has only been timed on one machine. The disk assumes
the simulator's popularity. Operator noise is left out.

For 40,000,000 listeners and 30,000,000 rows, the public part of the index is the largest single cost: 1 MB for each daily refresh, against 377 KB for an update. The plan shows it, because a CDN can serve it.
