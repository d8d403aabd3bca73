# One table of links

## The problem

A worker reported each worker that it could not reach as an event, and the primary voted: it cordoned the most reported worker, and from then on counted only the
reports of workers that could not reach a cordoned one. The links to the other operator had three further rules, and a change of sides a fourth. Each rule saw one
worker at a time, so none could ask whether the side that remains can work. Five expected failures showed that:

| Case | What happened |
|---|---|
| The larger side of a split has full disks | It remained, and nothing was published |
| Two workers cannot connect to the other four | The four were cordoned |
| The other operator loses 14 of 16 workers and its coordinators | Healthy workers whose 8 neighbors had all stopped were cordoned |
| The primary changes while two workers have no outbound links | The new one first had to see 7 s of answers itself |
| A worker's neighbors in the other operator change every 3 s | Each change restarted its evidence, so it was never cordoned |

## Options

| Question | Option | Why not, or result |
|---|---|---|
| What is in the table? | Every link | A split of 400 workers has 80,000 broken links, each with its own check. Not built. |
| | Working links, and their strongly connected components | Every healthy worker would report links all the time, and a run of 8 workers of the other side cuts a sampled ring. Not built. |
| | **The broken links that probes and calls have found** | An untested link counts as working. A wrong choice is corrected as further links are found. |
| How are partitions found? | Add the worker that shares the most conflicts with the partition | On paper, two faulty workers that report each other exclude their healthy neighbors. |
| | **Add the worker that excludes the fewest others** | With up to 8 first members. |
| Who is cut off from the other operator? | A worker without an answer, while any other has one | This was the rule. It depends on whose neighbors have stopped. |
| | **A worker without an answer from a peer that answers another worker** | Fixes the third case. Workers keep the times, which fixes the fourth and fifth. |
| How do two operators agree on a zone? | The leader also counts the helper's cordoned workers, and the helper follows | Needs no timer. It never ends if the helper's side in that zone cannot work for a reason that the leader does not see. Not built. |
| | **Both prefer the side that reaches active peers, and the leader waits 10 s before it changes** | The leader chooses once in each of 17 orders in which the two notice the split, up to 4 s apart. |

The order of partitions fixes the first two cases. A worker is still cordoned only after it has been outside the best partition for 2 s.

## Wrong guesses

- **That the existing probes would fill the table fast enough.** In 1 of the first 43 random splits, a run of workers whose two successors were on their own side had no
  conflict, and a mixed partition was still active after 15 s. Each cordon for links now widens every worker's probes, and 1,000 of 1,000 seeds end with exactly one side.
- **That a broken link always has a proxy to confirm it.** Proxies are active workers, so the reports of a cordoned side would end with its cordon. A confirmed link now stays
  confirmed, and a worker that is cordoned for its links needs no confirmation. An active one still does, because an overloaded worker would otherwise report everybody.
- **That a worker with no reachable neighbor was harmless.** The old rule cordoned it. The new one does not if nobody reaches those neighbors, so it would have refused phones for as long as the
  fault lasted. It now probes 32 further workers and replaces the neighbors.
- **That the result would be smaller.** See below.

## A worker without a link to its primary

| Option | Result |
|---|---|
| Any neighbor acts as a gateway | About 10 lines. Gateways carry no lists and no large registration, so the worker would stay active and fail such tasks. Not built. |
| **A neighbor passes on the encoded call** | About 75 lines, for every method. Proxies are asked only after a call has failed, because a busy primary would otherwise be left for a proxy, which ends the session. |

## Size

The count covers the detector, the table, routes, leadership, check-ins, gateways and the search for the primary, with comments and without tests.

| | Before | After |
|---|---|---|
| The failure detector | 376 | 257, and 174 for the table |
| Leadership and check-ins | 609 | 546 |
| All lines | 2,857 | 3,009 |
| Timers | 57 | 55 |
| Reasons for a cordon | 8 | 8 |
| Impairments of a coordinator | 6 | 5 |

The voting, the bulk check-ins and the rule on evaluation rates are gone. 200 seeds of the progress checker pass without that rule, because leases find a slow worker.
The rules for stalls and slow disks stay: they act within 2 s, also between rounds, and name the cause. So does `task_failed`, because no lease covers a sum that fails its hash.

## The rules in 0.5.0

Each report of a worker lists the workers that neither it nor its proxies reach, and the neighbors in the other operator that answer it. Two workers
conflict if either lacks a route to the other. The primary forms partitions without a conflict, and keeps the best (`health/links.rs`). In this order, that one

1. has `copy_count` workers with disk space,
2. reaches the other operator's active workers,
3. has the most workers that are active now, and then the most workers.

If the two operators keep different zones, the helper changes its choice. The leader changes only if that has not happened after 10 s.
The coordinators carry the files that only cordoned workers have.
