# The guard after the range check

## The problem

The guard could only reverse a row's whole sum, with its honest contributions, and had to keep anything that honest phones could sum to. One forged hit left up to 33% more RMSE. The range check now stops both before the ack, but in a large catalog only in
some rows. That left three questions: which rows, what the guard may still reverse, and what can go.

## Which rows

| Option | Result |
|---|---|
| The top rows of the whole table by the count lane | Needs every shard, so a builder cannot know whether a row was checked. The count lane also misses new hits. |
| The top 1/64 of each shard | Local, but if popular rows are adjacent, nearly all of them miss the quota. |
| Every row above a share of the round | Local, and bounded, because an upload has 300 rows. By calculation it selects only about 2,000 of 2,000,000 rows at a Zipf exponent of 0.85, and almost none under the ranking rule. |
| The union of the last two, and the reversed rows | Chosen |

The first version selected anew in every version, and kept for each row the version since which it had been selected. That fails after a restart: old serving shards are deleted, so nobody has the set of an older base version. The newest state now holds the sets
of all admissible periods, at the start of the trailer so that a worker decodes nothing else.

## What may be reversed

A limit near the honest one would let a value that the check admits cancel honest contributions. So a row that is checked in every admissible base version is never reversed, and any other has a margin of 128 contributions, because the check admits up to 88 times a scalar's limit and
almost never 100 times the norm.

The margin has a price. With only a quarter of MovieLens 100K checked, 120 times the limits in 50 unchecked rows raised RMSE by 11 to 12%, whereas garbage in the same rows was reversed and cost nothing. On the rarest rows of goodbooks-10k it was 0.36%. Small catalogs are therefore checked
whole, and the public set of a large one has at least 16,384 rows or a quarter. The limit of 32,768 rows was a guess at where the whole check costs 10% more. It measured 11 to 17% at 8,192 rows and 44% at 32,768, so that point is near 4,096. The limit stays for the sake of the damage above, and `checks_every_row = false` saves the cost.

A margin of 32 would gain only a factor of 2, because a forger can also claim 44 contributions.

A review by a language model found that two checked rows with 2^31 in one lane cancel in the check once in 4,096 attempts, and that the guard then kept them silently. It now reports such a row with the command that restores it.

Whether a round holds unchecked uploads of 0.4.0 comes from the ledger. Inferring it from the state's format missed round 0, whose state is empty in every release.

## What was deleted

- The bounds on each row's embedding over the last `max_staleness` versions, and the tail bounds on the phones' noise. The clip gives a deterministic bound.
- The reports of unusual values, with their copies of two rows each. One device can no longer cause such values in a checked row.
- Surges in the differential-privacy mode, and the exception for phones of 0.3.0.

A round over 2,000,000 rows takes 0.24 to 0.32 s, where 0.4.0 documented 0.65 s on another machine. The marks against forged counts stay: 22 forged contributions are still a surge in a rare row.

## The device limit and lasting traffic

A row became frequent after `rounds_per_epoch / 8` active rounds in two epochs. One device has 4 listings in an epoch, and the guard's two periods can overlap three of the limit's, so it could open a row if an epoch had under 104 rounds. The minimum is now 13 from 26 rounds
an epoch. Below that a frequent row could not reach 13 reliably, so the limit stays.

## What remains

`docs/design/guard.md` has the measurements. The target was that one device raises RMSE by less than 1%. Every forgery of the earlier tables is now rejected, and values at the limits cost at most 0.2%. A forgery that is tuned to what the check admits, on the rarest rows, misses the target:
1.1% on goodbooks-10k and 2.2% on MovieLens 100K after 8 uploads. Rare rows never get repeats, so nothing corrects them, and the damage grows with further epochs.

The worst one lowers the count, which is the divisor. The check tests that lane with random signs, so it admits -4 as readily as 4. Summing it without signs, as for the activity lane, would reject that upload and leave 0.99% and 1.47%. That is not built.

## Why the target stays missed

A second measurement reproduced those figures, and added the ranking rule on MovieLens 100K: 7.9% for the tuned forgery, and 2.2% for values at the limits, which any listener can send. Eight uploads of 300 rows are simply much beside 943 phones.
The damage there is to popular rows, because that rule never sends a row again. One tuned upload in the sixth round before the end of `duet train --plaintext --inject-update` gave this excess of RMSE, and garbage was rejected in all four runs:

| | Rating | Ranking |
|---|---|---|
| goodbooks-10k, 2 epochs | 0.10% | 0.01% |
| MovieLens 100K | 1.48% | 0.39%; two of three targets were rejected |

| Option | Why it is not built |
|---|---|
| Sum the count lane without signs | It leaves 0.99%, 1.47% and 7.45%, and changes the kernel and the vectors. |
| Narrow the intervals by the [slack of their derivation](failure-bounds.md#an-honest-upload-is-rejected) | That is about 4%. An honest upload must pass 9 deviations from its mean, so one with 4 times its values usually passes too, for any number of buckets. |
| Let phones clip a row's bias to what its count allows | The forgery with counts of 4 is consistent, and still costs 1.47% and 6.76%. |
| A default `max_device_listings` of 2 | With 4 uploads goodbooks-10k loses 0.86% in place of 1.11%. It changes nothing at one round an epoch, and defers more honest phones. |

Checking every row was measured again at the default's limit, as 32,768 against 32,769 rows, on 4 hyperthreads of a busy Zen 5. The servers took 17%, 37% and 20% more CPU time in three alternating runs of 7,500 uploads under the ranking rule.
The cost grows with the catalog, so the default already covers every size at which it is under 10%.

## The simulator

Simulated phones had a retry timeout of 30 days, so the SDK waited out the device limit instead of returning. Sixteen such phones held every slot of `operator-updates.toml`, and the run stalled. The timeout is now at most the limit's delay.

A one-sided upload from before a restore was retried for 120 s, because the helper refuses what it can no longer check. A second `duet load` reused the subjects of the first, so its phones counted as reinstalled and sent nothing.

In plaintext with churn, the device limit deferred 904 uploads of frequent users in 3 epochs of Amazon Digital Music, which has 5,541 users. It rejected none.
