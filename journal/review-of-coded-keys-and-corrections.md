# Review of coded keys, corrected rows, abandonments and the index

The reviewer is a language model that wrote none of the code. **No human has reviewed it.** It read the changes from d52c97fb to 5445b7f1 and their specifications. In Python, with the real weights, it enumerated the residuals
below and ran the forgery of finding 3 against a transcription of the search. It built nothing and ran no server or test. **All other attacks and probabilities are derived, and were not run.**
Of the vector kernels it read only the conversion of pairs. It did not read the multiplication by the code's matrix, or the choice of pages.

## Findings

| | Severity | Finding | State |
|---|---|---|---|
| 1 | Medium | An approved abandonment of blocks ends the protection of an audit checkpoint, so a leader that deviates can get totals of two lists of one round. | [Fixed](abandoning-lost-data.md#the-audit-checkpoint) |
| 2 | Medium | With operators' noise, an early round can exceed the bound of 2^-40 on a wrong row, by up to 2^13 at 2,000,000 rows. | Fixed: the noise sets a minimum width |
| 3 | Low | A checksum that passes the range check can steer a correction, and so triple the norm of its own row. | Documented |
| 4 | Low | The bound on a wrong row omitted rows of 4 bits. | Documented |
| 5 | Low | The leader chooses the version of each index, and workers' keys can raise a phone's minimum version. | Documented |
| 6 | Low | A relay may name one lease any number of times, and the helper allocates 43 KB for each. | Fixed: at most one continuation for each token |

Apart from finding 2, nothing that was read gives a wrong sum, loses data, or leaks to operators that follow the protocol.

## Coded words

The 300 or fewer prescribed words and the free words that are not solved for are uniform and independent, and they are an information set of the code. So the codeword is uniform, and so are its first 304 words, for any slots.
The phone finds all solvers before it draws a word. A failure changes only its positions. The uncoded bits are prescribed under a mask, or random. For the payloads, adding one value to a tree keeps every difference, bit `i` of a result
depends only on lower bits of the other payloads, and an element joins bits of equal significance. The solution is therefore unique, and the bijection of `keys.md` holds.

Folding an unfolded answer returns it, so a nonzero error stays nonzero for any rows. It then meets the same three tests as before. The seven planes of a page fetch share the keys of one tag, but the phone gives one verdict on all of them.
Both operators derive the same 48 words from signed bytes, and the sparsity check concerns the leaf states, so it still bounds an upload to 304 rows.

## Corrected rows

The union bound over 14,355 candidates holds, and so does the argument that only one row bears it: a request for a further pass, or a build that took one, withdraws all corrections, also under a new primary.
No flipped bit is a wrap, because 8 bits have no bit 8, and a correction at 4 bits keeps the byte. A correction is computed from opened totals and sends nothing. A false checksum causes only wider totals of the same sum.

| Enumerated with the real weights | Result |
|---|---|
| Up to 4 pairs that are each off by one of the 6 corrections at 4 bits | 47,693,569 residuals, all distinct |
| Up to 4 of lanes 0 to 65 that wrap once at 16 bits | 11,906,313 residuals, all distinct, so no row with up to 8 such wraps passes |
| Only lanes 64 to 66 wrap at 16 bits, each up to 1,024 times | None passes, so the counts of the first two rounds carry no risk. |

The tests of `wraps.rs` now repeat these three.

**2.** `WidthHistory::get_widths` gives the first two rounds 16 bits whatever the noise. Both operators' noise in a lane has the deviation 1,568 times `noise_multiplier`, which may be up to 64. A row with more than 8 wraps passes with
a mean probability of 2^-48.

| `noise_multiplier` | Rows with more than 8 wraps | A wrong row in one such round of 2,000,000 rows |
|---|---|---|
| 5 | 4 × 10^-31 | Negligible |
| 9 | 6 × 10^-6 | 2^-44.5 |
| 10 | 0.05% | 2^-38.0 |
| 12 | 7% | 2^-30.8 |
| 15 or more | 74% or more | About 2^-27 |

A round without uploads also counts as a change of zero. If round 0 has none, as after a change of parameters, round 2 has 8 bits. With noise every row then wraps, which gives 2^-35, as 8 bits did in the first rounds of 0.4.0. Without noise the reference
workload has over 20,000 such rows, which is near the limit. The fix is a minimum width that follows from the deviation, and no prediction from a round without uploads.

**3.** The range check tests the low 32 bits of a checksum, of which wraps at 8 bits use 24. About 570 sets of six lanes are expected to cancel there. One is +1, -11, +17, -0, -33, +59, as signs and lane numbers. A phone sends -129 and 129 in lanes 1 and 11,
and -1 or 1 in the other four, with the checksum of the row in which all six have moved by 256. Its low half is right. The two real wraps make the residual nonzero, and the search then corrects the other four lanes. A norm of 182 is published as 541.

That is 8 times the rating rule's default limit, of which 10 times passes anyway. Under the ranking rule it is 68 times, where one lane of 56 times passes anyway. It needs a row at 8 bits, and a round without a further pass.
The gain is at most 256 in each of four lanes. A correction never changes lanes 64 to 67.

**4.** A wrong row of 4 bits passes as it is with probability 2^-64 if some error is odd, and about 2^-62 otherwise. That matters only in the two rounds after a change from the ranking rule: 2^-43 if 2,000,000 rows change, and 2^-39 at 30,000,000.
The enumeration omits candidates that apply both corrections of one pair. Those add at most about 2^-50 for each row with several wraps.

## Paired lanes

The pairing is a triangular linear map, so it is a bijection modulo every power of two, and commutes with sums and with reduction to a width. Each operator converts its own accumulator within the width, and a total of 4 bits is the paired byte itself.
No total therefore has a carry. A row of any other values fails its checksum, and takes a further pass. The range check undoes the pairing modulo 2^32 before it applies signs and weights, so its bounds are unchanged in both directions.

## The check share, leases, screening and tickets

The signature covers the check share's hash, and its mask is used once. It is the leader's own share, which a leader that deviates could always alter. An offset is uniform to the leader, and the helper's two other keys of a transfer stay uniform to it.
A wrong offset fails an upload whatever its values. The helper verifies the signature and computes the segment's hash after it has inserted leased levels, so wrong levels cause a refusal before any message of a check. Both operators store whole keys.

A screening reads no value, tests for a listed upload first, and acks only through the ledger. A permit belongs to an ID, which does not cover the check share. So a copy with a wrong proof can end the permit of an upload that is still being checked, which gains
a device a few more concurrent checks. A ticket has a key of its own, and names only a subject and a time that the leader knows.

**6.** `join_segment` does not compare the number of continuations with that of the tokens.

## Abandonments

For lost files no path to a second list was found. The oldest sealed round keeps all its uploads or none, a block that abandons executes nothing else, and the raised minimum base version keeps a void round's uploads out of every later round and check.
Each operator tests its own workers before it signs. The search for an expiry reaches a void round, and refuses if that round's list has the upload or is unknown, so no phone sends summed rows again.
Uploads that a later round loses can get an expiry, and nobody has summed them. Neither operator can abandon anything without the other's administrator.

**1.** A lost block is an unsigned pair of a height and a term, and a primary believes the one that the other operator reports. A leader can therefore make the helper show lost blocks. While the helper's workers have their release records, an approval then only voids rounds.
But let the helper have lost every disk, and recover with an audit checkpoint. It has stored only that checkpoint's height. `check_losses` compares it with the height that the leader claims, and the version and `end_round` come from the leader alone.
After the approval, the chain continues from any co-signed version that the leader chooses. `check_min_height` also admits any block while the approval is pending, so the leader can instead extend an old ledger past that height.

Either way audited rounds open again. The leader relays stored uploads whose HPKE keys are still valid, omits one, and subtracts the two totals. The command prints the version from which it continues, so an administrator can notice.
The fix is to store the audited version too, to refuse an abandonment that continues from an earlier one, and to sum no earlier round.

## The index

An index is a function of a co-signed version, which the helper computes itself. Its mask and its Merkle keys bind the record, so all pages of a fetch come from the index that the phone has verified, and the phone stores that version first.
The requests of a refresh and their retries depend only on public facts.

**5.** The leader cannot give one phone an index of its own making. It does choose the version, at any time, and it can serve one phone an older index for as long as a helper worker has it. That shows nothing of the phone's ratings.
But it can choose a [marked version](../docs/design/threat-model.md#what-is-not-defended), whose values then steer recommendations after the mark is removed. A record also raises the phone's minimum version of the model, on signatures of the
receipt keys. Whoever has that key of both operators can stop a phone for good, which before took the identity keys.

## The ranking rule with operators' noise

The counts use at most 300 / 17.33² of the budget, the biases at most 0.6, and the embeddings the rest of 2.999. Rounding in `f32` is far below the margin. Truncation, `limit_increment` and `clip_row` only shrink lanes, and `clip_row` keeps a lone row within
the range check's 640. `normalize` does not give the norm 1 to a vector whose squares underflow, but a signal is normalized twice, and the first result cannot underflow again. The activity lane, which has no noise, stays zero.
This mode sends no cover, and no rows after `max_session_count` sessions. The bound holds.
