# Review of the changing catalog, compact keys and ranges

The reviewer is a language model that wrote none of the code. **No human has reviewed it.** It read the changes from 98ca1f45 to a9306a12 in the phone, the training rules, the ledger, the keys, both checks and the tests.
In Python it recomputed the bounds below, and searched the real payload masks. It built nothing and ran no server or test. **Every attack is derived, and was not run.**
It did not read the deltas of shards, the scheduler's ranges, the index over ranges, the audit or the bindings. Of the vector kernels it read only the range check's sums.

## Findings

| | Severity | Finding | State |
|---|---|---|---|
| 1 | High | The SDK guide told an app to take a track's row from search results. The leader could give one phone rows of its own, and read its tracks from the sums. | The guide is corrected. The SDK cannot enforce it. |
| 2 | Medium | The leader alone could turn off all cover on the rows of a growth. | Fixed in 825ef8de, without a test |
| 3 | Medium | A track that is removed and added again has a new row. If the app moves the rating, every rater sends it again, as often as the leader likes. | The guide forbids it. The SDK cannot enforce it. |
| 4 | Medium | The seeded simulation no longer checked the deletion of a file that had been the base of a delta. | Fixed in 1002d4d3, with a test |
| 5 | Low | A phone with a rating beyond the fetched catalog uploads nothing, which shows the leader that it has one. | Open, and documented |
| 6 | Low | Tracks in unassigned rows get ratings and no cover. After one forged upload to such a row, training sees a later seed there. | Documented |
| 7 | Low | The bound of 2^-40 on a wrong row is conditional at 16 bits. With such a row in each of 512 shards it is 2^-37.8. | [Fixed](failure-bounds.md) |
| 8 | Low | The limit on removals counts by the ledger's calendar day, so half of the rows can go within minutes around its end. | Open |
| 9 | Low | A key's own terms in the checks lack the ID that its ranges' terms have, so only their order pairs the two. That order is right today. | Fixed: both have the ID |

Nothing that was read loses an acked upload, applies one twice, or leaks to operators that follow the protocol.

## Additions and removals

The leader chooses the rows, the seeds and each phone's version, so the test was one phone alone on one side of an update.

- No status changes which rated rows a phone sends. `is_sendable` and `choose_disclosures` read only lanes and marks, and `Mark::from_fetched_row` masks the status.
- The rating rule defers a removal wherever a repeat is possible, because `is_open` implies `has_enough_raters`.
- At the activity 0, training sees zeros with and without a seed. At 8, which one upload can forge, the ranking rule sees the seed with the norm 27.7 and a bias of up to 0.89 deviations (finding 6).
- The helper reads every part. Rows are strictly ascending, so none is seeded twice. An endorsement has its own hash domain, and names both sequence numbers, so it is valid once and under one set of parameters.
- An update seals only an empty round, and the minimum size falls only with time. So the 240 updates of a day shrink no round.

Findings 1 and 3 lie outside the protocol, whose arguments all assume that a row means the same track to every phone, for good. Unassigned rows made the first exact, because nobody else writes to them.

## Growth

A phone takes a geometry only from a record with both signatures, and rejects an answer from any other geometry whatever its rows. A request names its geometry under the device's signature.
A worker checks no upload unless its geometry is that of the open round, and a helper's worker verifies a version that the leader announces. So no key is checked in two geometries.
The growth's round has no uploads. A phone whose upload is too small asks for the outcome by ID, and undoes its history only on the helper's signed expiry.

Finding 2: a phone keeps the geometry only in memory. The leader could omit `grown_version` from discovery, refuse the fetch with `catalog_grown`, and show the record then. The phone made a new key for the same rows,
whose cover came from the old catalog. It now selects again until the fetched version has the size that it drew from.

Finding 5 needs a row that the catalog lacks, or a helper's worker that still answers from before the growth. An app that gives out no row before `duet catalog add` has printed it leaves only the second.

## The compact key

- **The size** follows from the rule, the noise, the version and whether parameters have changed, all co-signed. Cover takes a slot, so the ranking rule never exceeds 4 rows there. A retry sends the same bytes.
- **A level** has at most 4 active nodes, each with its own table. Each word is masked by one node's expansion, or is random.
- **The payloads.** The basis is uniform modulo the 4 directions. Their coefficients are in bijection with the other party's expansions, because a pass changes no lower bit.
- **The failure bound.** The masks are the same in every deployment, so 2^-40 is an average over masks. Among the real 15,752 pairs of 355 slots, none has the mask zero, no two are equal and no three sum to zero.
  Sets of four were not searched; their expected share is 2^-44. A failure drops padding first.
- **Soundness.** The key decodes to an ordinary one, and both checks hold for any bits of that.

## Sections and ranges

| Claim | Recomputed |
|---|---|
| Every input of a block's permutation is below `1331 G` | At most 0.97 of it, over all valid section sizes and counts |
| 13 of 300 rows share a block | 2^-67.6 |
| Distinct cells cost a factor of 1.1 | 1.100 |
| The payloads fail below 2^-40.4, or 2^-41.2 with default sections | 2^-40.40 and 2^-41.28, from the existing table, which was not recomputed |

`CheckState::combine` requires adjacent ranges from row 0 to the last, with one challenge and one key. Only the range at row 0 adds the secret offsets. Ranges start at multiples of 1,024, so no pair of siblings and no run of
activities or of the sample spans two. The public checked rows are chosen for each shard and enter the fingerprint. An operator's messages therefore do not depend on its number of ranges.
Keys of different base versions in one vector each read only the sums of their own challenge.

`EvaluateSegment`, `RepeatRangeCheck`, `ScanRange` and `ReadCheckedRows` accept only the operator's own workers. An accumulator refuses a shard outside its range.

## Further passes

The threshold of 5/8 is implemented as specified, and 64 uniform lanes stay below it with probability 2^-44.0 at 8 bits. With 64 shards at risk at 16 bits the sum is 2^-40.09. A version has up to 512 (finding 7).

## Replaced tests

**17ad1d36 leaves `a_mark_that_reaches_exactly_the_requested_rows_is_rejected` as strict.** It now copies all 76 lane bytes of each slot from the marked answer, which its control always required.
The control and the expected rejection are unchanged, and the hashes and the tag still stay as they were.

No scenario file of 98ca1f45 changed. Apart from finding 4, these tests changed in more than their signatures or messages:

| Test | Change | Verdict |
|---|---|---|
| `invalid_arguments_are_refused_before_any_request`, two tests of the bindings and one of the home screen | The invalid row is 2^26 or more, and no longer the catalog's size. | The behavior changed, and a new test has the old row. The home screen now ignores that row. |
| `the_window_widens_with_the_refusals_and_narrows_with_the_fetch_rate` | Another workload and other windows. The final check follows the queue's end by 100 s or more, where it was 19 s or more. | The behavior changed. The final check is looser. |
| `each_further_handover_for_workers_waits_twice_as_long` | Replaced by one with a constant 10 s, so 6 handovers in a minute where there were 5. | The behavior changed. Still exact. |
| Three former known issues of the leadership | Their model now has registrations and the real padding. | The same assertions |
| `only_a_false_checksum_or_a_second_wrap_needs_the_replicated_pass` | A second wrap no longer needs that pass. | Stricter |
| The simulation's wait for recovery | Queued uploads are counted for each range, and the base of a needed delta is no garbage. | The same with one range and without deltas |
| The simulation's draws | A third of the seeds have a larger catalog with sections, and some have growths and catalog updates. | More is covered, but those seeds no longer repeat their earlier runs. |
| The test of a worker's minimum memory in `worker/limits.rs` | It compares the required bytes, and no longer calls `Limits::derive`. | The same bound |
| `utilization_is_relative_to_the_idle_cores_and_to_the_core_limit` | One case is replaced for the new formula. | Still exact |
| The new scenario `catalog-growth.toml`, in a9306a12 | It expects the error code `expired`, and no longer `catalog_grown`. | A deleted expectation. The seeded simulation still requires a `catalog_grown` answer. |
