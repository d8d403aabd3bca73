# Adding and removing tracks

## The problem

A music service adds about 100,000 tracks a day and removes millions a year. The only tool was `duet model restore`: it needs both administrators and expires every upload in flight.
A restored row with no raters has no popularity, so a copy of a listener's best track was not recommended, and a zeroed row came back as soon as phones rated it.

A change that the leader makes alone, and that expires nothing, is dangerous for one reason. The leader chooses each phone's version and each round's uploads, so it can put one phone alone on one side of the change.
Whatever differs between the sides then shows in the sum. Most of the design follows from that. Options without figures were compared by reasoning, and not built.

## What a phone does with a removed track

| Option | Result |
|---|---|
| Stop sending the row | The one upload from before the removal is alone in every removed row. Removing a quarter of the catalog shows a quarter of a chosen phone's rows, with certainty. |
| Stop after a delay | The same, at the end of the delay. |
| Send it with a probability that halves every `max_staleness` versions | Any two admissible versions differ by a factor of 2 at most. It needs an age in each row, and under the rating rule it leaves noiseless contributions alone in rows that were frequent. |
| Send the same rows, with cover in place of the rating | **Chosen.** It wastes one slot for each removed track, once in a phone's life, and the removed share of the cover. |

The first version had a leak, found while writing the threat model. Under the rating rule, contributions to a frequent row have no noise and hide each other. If all later phones send cover, whose gradient is zero,
the row's sum is the one earlier phone's gradient. So that rule ignores a removal while the row's lanes allow repeats. They stop allowing them for all raters at one version, which the leader does not choose.

## What a phone does with a seed

Under the rating rule a first contribution includes the row's fetched embedding. By calculation, a seed of norm 1 is 4.8 deviations of that contribution's noise, so each contribution would show its side of the seed.
Under the ranking rule, the subtracted mean `S / (C + 1)` of a seed without counts is so large that the first contributions point against the seed, which both shows the side and erases the seed.

Not sending ratings of unassigned rows only moves the problem to the one later upload. Fading the seed in by `C / (C + 128)` makes the rating rule overshoot for good. What was built clips the sums, for training only, to `sqrt(4 A^2 + 64 A)`,
the norm of `A` ordinary contributions. At `A = 0` the update is bit for bit that of the unseeded row, which a property test asserts. Later the mean term has its usual size, and 500 raters turn a random seed of prior 100 to a cosine above 0.9.

## Where the status and the prior are

| Option | Result |
|---|---|
| Lane 67 of the exact row | Phones can add to it. |
| A bitmap in the ledger | 3.75 MB at 30,000,000 rows, in a state that is hashed for each block |
| The guard's mark | It replaces the row's width history, and in time every row has a seed. |
| The byte of the serving row's shift | **Chosen.** 25 shifts leave room for 5 statuses, the fetch authenticates it, and neither the record of a fetch nor the phone's state changes. An abandoned shard needs [another source](abandoning-lost-data.md#removed-tracks). |

No bits were left for a prior, and the count lane would have changed the phones' cover. An import already gives a row the norm `16 + 2 C`, so the seed's norm is its prior, and one bound covers both.

The first limit was 1,024, on the guess that similarity decides the top of a list. It does not. `measure_seeds`, with 300 listeners; each cell is the Million Song Dataset and then goodbooks-10k:

| Prior | Median rank of a copy of the best track | In the top 10 | Share of the top 10 that copies of 1% of the tracks take |
|---|---|---|---|
| 1 | 425; over 600 | 1%; 0% | 0.1%; 0.0% |
| 64 | 45; 327 | 18%; 0% | 1.2%; 0.1% |
| 256 | 11; 162 | 48%; 2% | 2.5%; 0.4% |
| 1,024 | 1; 42 | 78%; 22% | 7.9%; 4.6% |
| The original's count, up to 1,024 | 4; 45 | 72%; 21% | 2.1%; 2.4% |
| The original's count, up to 16,384 | 2; 3 | 94%; 87% | 2.0%; 7.3% |
| **From the norm, at least the typical count or 1,024** | 2; 4 | 96%; 79% | 5.3%; 7.3% |

The sample of 1% starts with the first row, and is only 100 tracks, so the last column is rough. A prior does not decay. Ending it with age would need a sixth status, because the clip must outlast it.

## How the update is agreed

Reusing the approval of a co-signed change would have shared its sequence number, so each daily addition would have voided the helper's pending approval, and its own round expires uploads. Catalog updates have their own counter and block entry,
and reuse the endorsement and the update parts. No coordinator replicates a proposal: the command repeats it until the chain has it, and the chain remembers the input hashes of the last 64 updates, which also makes a repeated command print the same rows.

The helper's primary reads the parts itself. Having the builders skip a seed beyond the bounds would need no read, but the record would then list an update that was not applied.

## Refreshes during the next build

An update first made the index count as missing, so every refresh failed for the duration of a build: minutes at 30,000,000 rows, every day.

| Option | Result |
|---|---|
| Serve the earlier index, and let the removal take effect with the next | A refresh returns a removed track for minutes. |
| Blank the removed entries, without clustering again | Every worker copies and hashes its planes once more, 1.8 GB in all at that size, so a shorter gap remains. |
| The phone fetches its candidates' statuses | About 9,000 rows, which is 30 more fetches. |
| An unsigned list of removed rows | The leader could reduce one phone's cache to tracks of its choice, and then know what that phone rates. |
| **The earlier index, and the removals' own parts with their co-signed records** | **Chosen.** It needs no new signature. A refresh has one more request, whose answer is empty except during such a build, and then has 4 bytes for each row. |

The leader can omit a removal, as it could already serve an earlier index. A growth still interrupts refreshes, because the pages' keys and the workers' components follow the geometry.

## Restores and later seeds

A restore of an earlier version wrote its unassigned rows over the later seeds. Repeating the addition did nothing, and must not: after the first ratings a row takes no seed.
Skipping the rows that additions have assigned since would make an addition between the two approvals change the second one's bytes. So a restore covers the rows that had a track in its source, which an export now records.
An explicit list can still name an unassigned row, which is the way to clear a forged one. A `.npy` file has no metadata, so all its rows count.

A restore also held two whole models and all its parts in memory. It now reads four shards at a time, and keeps the parts in a temporary file. Reading the source twice, for the hashes and for the workers, needs no disk,
but under load a recent version is deleted within two rounds. Sending each part at once would leave files behind after a bad row.

## Measured

`duet local` with 800,000 rows and 2 workers an operator, all processes and the load on 4 hyperthreads of a busy AMD EPYC. Each time is that of the whole command, until every worker serves the version.

| | Idle, two runs | Under 32 concurrent sessions, one run |
|---|---|---|
| Add 100,000 tracks | 4.2 s, 4.6 s | 10.9 s |
| The same, with both primaries killed 1 s after the start | 8.3 s (one run) | 12.4 s |
| Remove 50,000 tracks | 6.1 s, 6.1 s | 20.8 s, after those failovers |

At 50,000 rows, `duet check` passed on 6,000 uploads with the same sequence. Of 400 seeds of the seeded simulation, 106 published an update in an empty round and 60 one among uploads. None broke a promise of safety.
Two missed a progress deadline: one had no catalog update, and the other waited for a second worker to confirm a rejection.

## Review

A language model that had not written the code reviewed it. Its most serious finding was in the first guide for apps, which took a track's row from the leader's responses for an account.
The leader could then give one phone rows of its own. It also noted that a rating which moves to a re-added track is sent twice. The guide and the threat model now cover both.
The limits first counted by calendar day, which allowed twice as much around the end of one. They now count the last 24 hours.

## What the leader can look for, in 0.5.0

| The leader could look for | Why it is not there |
|---|---|
| The only contributions to removed rows, or to new ones | A phone sends the same rated rows whatever their status. A removed row also keeps its cover, and still uses up a slot. Removing any set, even nearly all rows, thus changes no row's expected number of contributions. |
| A seed in a contribution, or in the phone's other rows | Training clips a seeded row to what its own contributions can have added, which is zero before the first. Until then an update is exactly the same with and without the seed, and so are the entries of the Gram matrix. |
| A seed on a track that listeners rate | A seed goes only to an unassigned row with at most 8 contributions, whose clipped sums are as short as those of any row with so few. |
| A seed that makes a row frequent, or attracts cover | It has no counts, and only recommendations read its prior. |
| One gradient without noise among cover | Under the rating rule a removal changes nothing in a frequent row. |

What remains:

- On a removed rare row, an earlier upload has its usual signal share of at most 5%, and later ones are cover. The signal of the later uploads' other rows also changes, because their taste and the Gram matrix omit the removed tracks.
  The noise is the same on both sides, so this is the difference between a rating and cover, which the sums [already show](../docs/design/privacy.md#measurements). Under the rating rule, removing most rare tracks also shortens the gradients
  that hide each other in frequent rows. The helper allows a quarter of the rows in any 24 hours, and each removal is in the signed records.
- Only a later upload has cover on the new rows. A phone that is alone on that side and happens to draw one shows that it had a free slot, so no rating was waiting. That names no rated row.
- Assigning rows spreads cover over them, but never more thinly than over the whole catalog, whose size both operators have approved.
- A forged or real contribution to an unassigned row lets training see a later seed there, as strongly as up to 8 contributions. The forger could have chosen that direction itself.
- Tracks that the app maps to unassigned rows get ratings and no cover.
- Seeds and removals steer recommendations, as the owner of a catalog can anyway. A modified client can raise a seeded track's prior by lengthening its sums.

The tests are in `crates/duet-model/tests/catalog.rs`. The differential-privacy bound holds for any rows, so that mode clips no seed.

## The effect of a prior

| Prior | A copy of the listener's best track: median rank, and share in the top 10 | Copies of 1% of the tracks: share of the top 10 |
|---|---|---|
| 256 | 11 and 48%; 162 and 2% | 2.5%; 0.4% |
| The default | 2 and 96%; 4 and 79% | 5.3%; 7.3% |
| The original's count | 2 and 94%; 3 and 87% | 2.0%; 7.3% |

Each cell has the Million Song Dataset and then goodbooks-10k, for 300 listeners and the [models of the ranking rule](../docs/reference/ranking.md#quality): `cargo run --release -p duet-training --example measure_seeds -- TRAIN MODEL_DIR 300`.
