# Review of the range check and of the signed expiry

The reviewer is a language model that wrote none of the code. **No human has reviewed it.** It read the source and the specifications, evaluated the tail bounds in Python, and ran
the attack of finding 1 as a test. All other attacks and their costs are derived, and were not run.

## Findings

| | Severity | Finding | State |
|---|---|---|---|
| 1 | High | An operator that deviates learns chosen bits of an honest upload, in the differential-privacy mode too. | Open, with an expected failure |
| 2 | High | The helper alone could make a phone send the rows of a listed upload again. | Fixed |
| 3 | Medium | Two large values that cancel stayed in checked rows without a report. | Now reported; the values stay until a restore |
| 4 | Medium | The response time of a deferred device is an unlimited oracle on the secrets. | Fixed |
| 5 | Low | Colliding upload IDs count as one failure. | Fixed |
| 6 | Low | After a memory error, a retry reuses the masks of the comparison. | Fixed; errors in the arithmetic are in the threat model |
| 7 | Low | Two changes of the rule in one check period can give a lagging worker other checked rows. | Fixed |
| 8 | Low | The bound of 2^-40 does not reach the largest rounds that a small `max_staleness` allows. | It does, by a [tighter derivation](failure-bounds.md#an-honest-upload-is-rejected) |

## Privacy

Operators that follow the protocol learn only the verdict. Every message is a function of the key, the challenge and the peer's message, so retries, hedged calls, crashes and the confirming workers repeat it.
HPKE binds both secret shares to the header, so no key opens under another base version. A change of parameters expires every earlier base version, and the checked rows of a period are fixed.
Neither operator can call the other's `RepeatCheck` or `EvaluateSegment`, or select the other's limits or checked rows. The leader answers no choices with another fingerprint.

**1.** The leader can change its labels, and the helper its choices. Either tests one guess about the carries in each run, and no more: the pads depend on the choices, and a wrong residue yields the label of a 64-bit key.
But the helper can report a pass after its guess, so its first run leaves no trace. The guess that no activity bucket has a carry always holds for an empty upload, and about once in 10^12 for 300 rows.
An operator knows the thresholds, and one of a given row's two buckets has a useful one with probability 9%. Each upload has new thresholds, and an expiry makes the phone send its rows again and refunds its
privacy budget. So about 11 sparse uploads confirm a guessed row. The other projections leak in the same way, before any noise is added. The sparsity check gives such an operator only masked values, so this leak is new.
Unlike a marked version, it leaves no co-signed evidence. A durable count of runs would leave one bit an upload. Only authenticated shares would leave none.

**6.** A helper whose challenge or sums are damaged sends other shifts under the same masks, before any fingerprint is compared. A damaged leader encrypts other labels under the same pads. Either can show the carries of the affected projections.
A salt derived from the leader's quotients would close the second case. The first needs fresh transfers.

The fix withholds the wrong message instead ([the tests](../docs/reference/range-check.md#memory-errors)). It also covers two larger targets that the review missed, the sparsity check's table and the layout, in which one flipped bit tested one row.

| Option | Verdict |
|---|---|
| Fresh transfers between the operators, by extension | It covers any error, for at least 19 KB of egress an upload. Not built. |
| Permuting the dealt transfers by a salt | Worse: two attempts then show differences between unrelated projections. |
| Recording the first message durably, and refusing a different one | If the first is the wrong one, the upload can never pass. |
| Checksums of the constant inputs, taken chunk by chunk while they are in the cache | Built. |
| The equal totals of the tables as the checksum of the sums | Built. It needs no change in the kernels. |
| The leader's salt | Built. It is not enough alone: one answer with few wrong quotients can still be searched. |

**7.** A version under `app_supplied` has no guard state. If the rule changes to it and back within one period, a worker that still has the table from before both changes uses the old checked rows, and caches that challenge.
Its checks of that base version fail as an outage, and at the helper it sends a second set of shifts. `wait_for_checked_rows` now waits for `min_base_version` too.
The mirror case, a table from after a change that the worker's status does not show yet, waits for that status and refuses the upload.

## Soundness

Wrong transfers or triples can only fail an upload, apart from 2^-32 for the tag, because the phone lacks the key of the labels. Quotients wrap together with the lanes. Zero weights leave 2^31 in two lanes of one row a chance of
`(5/8)^27`. The low half of the checksum is tested, and the high half costs a replicated pass or hides the phone's own wraps. Widths change only the cost. New uploads decode only as format 3.
The stated rates of cancellation, 2^-16 and 2^-12, and the limits of 45, -23 and 88 follow from the intervals. The guard never reverses a row that is checked in every admissible base version.

**3.** Two checked rows with 2^31 in one lane pass with probability 2^-12, so 2,000 devices succeed in 62% of the epochs. The guard neither reversed nor reported them. It now reports them as suspect.

**4.** A deferred device's uploads are still checked, and a failure takes one more pass to confirm. The verdict depends on the key and the base version, and not on the device. One device can therefore search for
the pair of finding 3, or for rows outside the sample, and another can send the result. A worker now asks the primary before any check ([screening.md](screening.md)).

**5.** `DeviceCounts` recognizes the retry of a failed upload by an unkeyed 40-bit hash of an ID that the phone chooses. Four colliding IDs take about 2^32 hashes. One that collides with another device's count defers that device.
It now keeps the whole IDs of the failed uploads, at most `max_device_failures` for a device. The limiter had also cut IDs to 64 bits, which collide after 2^32 hashes.

## Completeness

Every built-in rule's rows pass through `clip_row`, in every unit and noise mode, and the bounds need only those limits and at most 300 rows. The rows of one run go to distinct buckets, which keeps the union bound.
The values precede the secret of their base version. The bounds for one upload are 2^-61.4 for the activity, 2^-62.4 for the scalars and 2^-60.9 for the embedding, or 2^-59.8 together.

**8.** That is 2^-41.3 in a round of 371,536, and 2^-40 at 946,000. A `max_staleness` of 1 allows 3,158,064 uploads, and 2^-38.3.

## The signed expiry

The leader alone cannot obtain one. The signature covers the ID and the base version, the helper derives each listed ID from the bytes, and it signs only on final versions and after it has searched its lists.

**2.** The leader relayed the helper's signature without consulting its own ledger. The helper could delay the ack of a listed upload, answer the retry with a rejection, which the leader passes on, and sign a false expiry.
The leader now makes the same check first ([signed-expiry.md](signed-expiry.md)).
