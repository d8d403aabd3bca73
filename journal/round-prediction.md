# Predicting a segment's round

## The problem

The primary stopped [evaluation on arrival](verified-totals.md#evaluation-on-arrival) when the open round had room for only 1.5 times the uploads in flight. Those uploads were checked in one pass and added in another.
That was cheap while a check expanded few leaves. A check of every row expands them all, so the second pass is wholly extra.

## The decision

Every segment is [screened](screening.md) by the primary just before its evaluation. The primary therefore counts the screened uploads that are not listed yet, and answers with the open round or the next (`RoundPredictor`).
The next round's widths are known once the previous round is published, so a worker still has at most two accumulators. The round left the workers' status, and the uploads in flight left their reports.

A wrong prediction costs a subtraction and an addition. Where a check is cheap, a segment within half of the uploads in flight of the seal is still only checked.

## The result

These are single runs of development builds at 200,000 rows, on 6 virtual CPUs of a Zen 5 at a load average near 100, with rounds of 1,500. Every check passed. Keys are counted at both operators.

| Load | | Keys on arrival | Only checked | Added later | Subtracted | Server CPU an update, ms |
|---|---|---|---|---|---|---|
| Ranking rule, compact keys, 4 workers of one thread, 700 sessions | Before | 9,124 | 2,876 | 2,876 | 0 | 36.5 |
| | After | 12,000 | 0 | 96 | 96 | 33.3 |
| App-supplied rule, 2 workers of two threads, 512 sessions | Before | 6,288 | 2,730 | 2,712 | 0 | 15.4 |
| | After | 7,858 | 1,158 | 1,142 | 0 | 15.6 |

The gain is proportional to the uploads in flight over the round's size. For the reference fleet's rounds of 200,000 that is a few percent of the keys, by estimate.
