# Predicting a segment's round

## The problem

The primary stopped [evaluation on arrival](verified-totals.md#evaluation-on-arrival) when the open round had room for only 1.5 times the uploads in flight. Those uploads were checked in one pass and added in another.
That was cheap while a check expanded few leaves. A check of every row expands them all, so the second pass is wholly extra.

## The decision

Every segment is [screened](screening.md) by the primary just before its evaluation. The primary therefore counts the screened uploads that are not listed yet, and answers with the open round or the next (`RoundPredictor`).
The next round's widths are known once the previous round is published, so a worker still has at most two accumulators. The round left the workers' status, and the uploads in flight left their reports.

A wrong prediction costs a subtraction and an addition. Where a check is cheap, a segment within half of the uploads in flight of the seal is still only checked.

## The result

These are alternating runs of development builds at 200,000 rows with rounds of 1,500, on 6 virtual CPUs of a Zen 5 at load averages of 90 to 170. Every check passed. Keys are counted at both operators.
The second and third runs after the change also have the [higher target latency](flow-control.md#with-every-row-checked).

| Load | | Added later | Subtracted | Server CPU an update, ms |
|---|---|---|---|---|
| Ranking rule, 12,000 compact keys, 4 workers of one thread, 700 sessions | Before | 2,876; 2,546; 2,690 | 0 | 36.5; 34.2; 33.7 |
| | After | 96; 384; 390 | 96; 383; 374 | 33.3; 35.7; 33.2 |
| App-supplied rule, 9,000 keys, 2 workers of two threads, 512 sessions | Before | 2,712 | 0 | 15.4 |
| | After | 1,142 | 0 | 15.6 |

With every row checked, the extra evaluations fell from 21 to 24% of the keys to 2 to 6%. **The means of the CPU time differ by 2%, which is within the noise.** An extra evaluation has no check, so it weighs more as the check becomes cheaper.
The saving is proportional to the uploads in flight over the round's size. On the reference fleet, with rounds of 200,000, about 1% of the keys were only checked before this change.
