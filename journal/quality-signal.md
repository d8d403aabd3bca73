# The quality signal

Nothing showed whether a live model was getting better: the operators hold no ratings, so they cannot compute NDCG. Only phones can test a version, and only the sum of their results may be revealed.

## Where the result travels

None of the rejected options was built. They were compared by reading the code that each would change.

| Option | For | Against |
|---|---|---|
| An extra physical row | Always on, and outside exports | `catalog_rows` fixes the permutation, the lengths of requests, the shards and the stored versions. Every earlier deployment would need a second geometry, and a growth would have to move the row. |
| Spare lanes of the rows that a phone updates anyway | No new row | Lane 67 has no bits below a width of 32, and the range check requires it to be zero. The sums would be per row, so a rare track would show its one reporter. After the first epoch most sessions send no row at all. |
| An additive share beside the key | Always on, and 8 bytes | Nothing bounds it, so one forger sets the figure. Shares of one bit are bounded, but adding them takes an oblivious transfer for each upload. Its sum would need its own path through reassigned batches, subtractions and replicated passes, without a checksum. |
| **A reserved catalog row** | It is summed, verified, range-checked, stored, ranged and grown by existing code, and the checkers of sums cover it unchanged. The status `Removed` already keeps a row out of the Gram matrix, the index and recommendations. | Only the app knows a free row, so it has no default. It stays in exports. It takes one of a compact key's 4 rows. |

Using the last unassigned row would have needed no option. But a growth moves it, and its sums would then belong to a new track.

The counts are in the co-signed record, which costs 8 bytes a version. The trend is then a function of the ledger, and needs no state of its own to survive a failover or to be equal at both operators. They are the
round's sum and not a difference of the row's values, so a restore or an abandonment of the row does not disturb them.

## Who reports

The first plan was to report only with an unsent rating, which is truly held out, and only if the key had a free row. Both conditions make the number of reports depend on the ratings. That number is exact in the sum, and
correlating it over rounds would show which devices have new ratings, which is what cover hides. So a coin that ignores the ratings decides, and a reporting session gives up its fourth row.
With 4,000 reports in the smallest round, that affects a quarter of the sessions at a `min_round_size` of 16,000, and 2% at 200,000. It also keeps the row's sums within 16 bits unless a round has 8 times its minimum size.

The expected cost was a bias, because a phone without new ratings holds out one that it has sent. From the last tenth of the first epoch to the first two tenths of the second, where NDCG stayed the same, the rate went from 52.3% to
53.6% and 53.5% on the Million Song Dataset, and from 75.0% to 71.9% and 75.5% on goodbooks-10k. Both are within the noise. Those catalogs have 10,000 popular tracks, and a long tail was not measured.

The differential-privacy mode has no signal. Its activity lane is zero, its count lane gets noise of at least 42 times the multiplier in each round, and its phones stop sending after `max_session_count`, so it would need its own estimator and a share of the budget.

## A forger

Outside the checked rows the guard would let one upload move the hits by as many as there are reports. The quality row is therefore in every period's checked rows, and a round counts only if all of its admissible base versions had it there.
That delays the first figure of a large catalog, and makes the bound unconditional.

## The drop

The first version compared single windows. With 100 windows of about 540 reports, a fall from 75% to 58% on goodbooks-10k showed no drop after a tenth of an epoch, and neither did one from 52% to 41% on the Million Song Dataset. Groups of 4 and 16 windows were added.
The latter fall is now a drop of 2.4 points after that time, just below the alert, and the same damage in the second epoch one of 9.6. Damage to 10% of the rows still shows none in so few reports.
In 20,000 simulated trends with a steady rate and windows of 500 reports, a margin of 2.5 standard errors then gave a false alert in 1.2%, and one of 3 in 0.1%. With windows of 2,000 the latter gave none.

## On a cluster

`duet local` with 2,001 rows ran 24 rounds of 500 simulated phones with clustered ratings, and `duet check` passed. The rate rose from 11% to 84%. Both operators then restored version 0. The rate fell to chance in the next round,
and both showed the same drop. The first attempt had only 98 reports in 12,000 uploads, because `duet load` discarded its phones' cover candidates, and with them the quality row. It now keeps them if there is such a row.

The cost was measured on 4 Zen 5 threads of an overloaded machine, in 4 rounds of 400 over 70,000 rows, with three alternating runs each. No run had a further pass, nor did three pairs of 19 rounds over 200,000 rows.

| User CPU seconds | Without | With |
|---|---|---|
| The servers under `duet load`, which draws cover only with the signal | 25.1, 25.6, 26.0 | 27.3, 28.1, 28.6 |
| Servers and phones under `duet train`, with cover in both | 42.8, 43.6, 44.1 | 43.1, 45.0, 48.2 |

At 200,000 rows the servers' whole CPU time under `duet load` was 7%, 11% and 48% higher with the signal, which always ran second. A profile at 70,000 rows showed no new function: the difference was spread over the kernels, which had
smaller batches, and the index. A server cannot tell a report from any other row before the sum, so cover and noise are the likely causes. The second line's ranges overlap, but these runs cannot exclude a cost of a few percent.
