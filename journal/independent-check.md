# The independent check under saturating load

The problem: `checks/` could read only a simulation on one machine, and knew nothing of worker roles or operator updates. A model that had written none
of the servers compared it with `docs/design/promises.md`.

| Gap | Change |
|---|---|
| It needed one clock, one history and version 0, and read all updates into memory. | It merges any histories, widens each request by the clock error, and maps the updates. 120,000 uploads take 21 s. |
| A one-sided upload in a list, a rejected valid upload, and two uploads of one phone in a round all passed. | The record has the needed fields, and each has a check. |
| A refused attempt that was committed passed if a retry was acked. | An upload counts as sent only from its first attempt that was not refused. |
| A long stall passed if the run ended. | No 30 s may pass without an ack, unless a fault hits a whole operator. |
| 160 sessions in progress hardly filled a queue. | Two scenarios have 3,000, and the workers refuse about 6,000 fetches in each as overload. |

## On one machine

| Build | Scenarios | Passed |
|---|---|---|
| The first with roles | 13 | 10 |
| Two later builds, each with a part of the campaign | 96 | 95 |
| `34a8466` | 96 | 96 |

The last campaign had 245,600 acked uploads and 359 faults. Of those faults 85 were outages, with 25,739 attempts inside them. The longest wait for any ack
outside an outage was 8.9 s, and no upload expired. Five clusters shared 20 cores with other work. The earlier failures were these:

| Failure | Cause | Result |
|---|---|---|
| Three times, a phone got 401 after the leader's workers had failed. | An evaluating worker forwarded a fetch with only the helper's token. | Fixed. |
| The guard reversed 64 honest contributions to one row. | Hostile uploads had left the row without a history, so an honest round looked like a surge. The round that would have confirmed it was ignored because of a pending mark. | Such a round now confirms a surge. |

The second failure also showed an error in the check, which expected a reversal to cancel the sums of consecutive rounds, including rounds that were already reversed. It now requires that the row returns
to an earlier value, and that a hostile upload had that row. The guard's author reviewed the first condition and proposed the second. The check therefore
accepts the reversal of honest rounds on a row that a hostile upload once had.

## On 23 machines

Each operator had 3 coordinators and 8 workers of one core, with 20 ms between the operators. The leader's workers were Zen 5. One machine of 8 cores kept 4,000 unreliable
phones in progress, at 100,000 rows and 5,000 uploads a round. A power loss dropped the machine's unsynced writes, and a capped disk had 10 operations and 1 MiB a second.
Each column is one run.

| | With roles, and Gaussian updates | Without roles, with the training rule and 12 hostile uploads |
|---|---|---|
| Capped disks | A worker of each operator and a coordinator. Later, all the helper's workers at 10 times those limits. | A worker and a coordinator |
| Power losses | A worker of each operator, the helper, the leader, and both operators | All workers, and all coordinators |
| Other outage | A partition between the operators | The helper paused |
| Acked uploads | 120,000 | 60,000 |
| Attempts inside outages | 16,927 | 13,353 |
| Violations | 0 | 0 |
| Longest wait for any ack outside an outage, s | 12.6 | 6.5 |
| Slowest upload, s | 46 | 50 |
| Slowest fetch, s | 154 | 131 |
| Median time from seal to publication, s | 1.6 | 9.8 |

Two observations break no promise, and were not investigated. Admission under overload is not fair: in the first run's later rounds without a fault, the median fetch took 3 s
and the 99th percentile 11 to 22 s. And in the second run, publications took 7 to 11 s even after the last fault, probably because a hostile upload forces further passes.

**Not covered:** P0, signatures, an operator that deviates, full disks, catalogs above 200,000 rows, and histories from more than one real machine.
