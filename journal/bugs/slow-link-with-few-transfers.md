# A slow link with few transfers

## The problem

One seed of the seeded simulation waited 10 s for a publication beside one worker with a card of 62.5 KB/s. Only 1 seed in 60 draws that fault alone, so a temporary change drew it in every seed.
Then 10 of 147 failed, already with the first change below.

| Cause | Change | Failed seeds |
|---|---|---|
| A worker held the lease of its transfers only while it had two slow counterparts, so the end of the shorter read released it. | It keeps the lease while it has any, unless a counterpart is a cause too. | 10 of 147 |
| A late replicated part was repeated on the worker that already had a result, because the others only served. Late workers got parts again, and kept their builds for 7 s. | Repetitions go to a worker without a result. For 15 s after a missed lease, parts avoid that worker and its builds are repeated at once. | 5 of 150 |
| A cordon after a moved accumulator needed rates, which need reads of 256 KB. So the other operator kept asking the slow owner. | 64 KB among the others, without a slow transfer, confirm it too. | 4 of those 5 |

The first change was not measured by itself, because the seed that showed it draws another worker since an unrelated change. It has a test of the scheduler.

Two seeds without faults cordoned a worker whose reads took as long as the pass of the next round that it had just started, up to 3 s. That pass has no lease, so the wait counted as a slow transfer.
A worker with queued batches now gets its own last wait for a pass added to its transfer lease. Suspending the lease instead would never find a slow link under load.

## Still open

In the one remaining seed that was traced, two evaluating workers read each other's accumulators, and one of them is slow. Neither has more slow counterparts than the other. The other worker's build waits
for the slow one too, which triples into the limit of the slow one's lease. The other three were not traced.

Breaking the tie by a missed build was not tried: the healthy reader misses its build as often, and its accumulator would move to the slow worker. The fast transfers of each worker in the same publication would
tell them apart.

## A link that has never answered

Keeping the lease had a cost. When every worker's name led to an old address, each link took about 2 s to find its route, and those searches overlapped. In 9 of 60 runs of
`workers_whose_names_lead_to_their_old_addresses_stay_in_service`, one worker's consecutive waits added up to a missed lease. A transfer now counts as slow only on a link that has answered before.
