# Review of the quality signal and of the last fixes of 0.5.0

The reviewer is a language model that wrote none of the reviewed code. **No human has reviewed it.** It read the quality signal (c30328f0), the audited version (6c5a1406), removals and restores
(323e6b1a, 9a35ce5c, 80c951e2, dce8615e), deltas in their base's buffer (6b88a9f9) and the failure bounds (9bd00763). It wrote the two fixes below, which nobody else has reviewed.

## Findings

| | Severity | Finding | State |
|---|---|---|---|
| 1 | Medium | Only an approval checked `quality_row`. Between the two approvals the leader alone, or its scheduled `duet catalog add`, could give that row a track, which the change then removed for good. | Fixed: the agreement refuses a new quality row below the end of the additions. `an_addition_between_the_approvals_does_not_make_a_track_the_quality_row` |
| 2 | Low | The rating rule took the fetched quality row for a cover row. A library of 304 ratings has no slot for it, so the row's count showed whether a round's only new device has such a library. | Fixed: `a_phone_of_the_rating_rule_sends_nothing_to_the_quality_row` |
| 3 | Low | A former quality row is removed only by its status. Without any catalog update, an abandonment of its shard assumes that no row is removed, so the row becomes active with its hits as raters. | Open. Derived, and not run. |

Both tests failed before their fixes. The first guess was that finding 1 also leaks, through one phone on the earlier version that still sends its rating of that track. It does not: no upload from before a change enters a later round.

## The quality signal

- The row is a co-signed parameter, and the helper's mask covers the changed parameters, so no phone gets another one.
- Whether a session reports is drawn before any rating is read. The key's kind follows from co-signed facts, and the test of a hit is padded. The reviewer measured no timing.
- The ratings enter a report through one bit, which is then flipped. The epsilon of ln 3 is that of one report, and adds up over the sessions in which an operator isolates a phone.
- Two administrators can still name a track of the first catalog, because only the app knows which of those rows have one.

A local cluster had 3 coordinators and 4 workers for each operator, and 2,000 rows. Twelve concurrent loops ran sessions of new phones with 0 to 500 ratings, before and after the end of the first epoch.
Four times a run, a primary and a worker were killed together for 5 s. At both operators, every record's two counts and the row's final sums equaled what the acked phones had sent. No session failed, the guard reported no row, and the audit passed.

| Run | Rounds | Reports | Hits |
|---|---|---|---|
| 1 | 102 | 1,212 | 715 |
| 2 | 97 | 1,229 | 730 |
| 3 | 97 | 1,161 | 693 |

## The other changes

These conclusions come from the source. The authors' cluster tests of the first three passed.

- **The audited version.** A pending approval lets the leader extend an old chain, but every build waits for the audited version, so that chain can neither sum nor publish a round. The abandonment continues from a
  co-signed model, and expires every upload of an earlier base version, so an audited round's uploads enter no later list. Rounds after the audit stay unprotected, as the threat model says.
- **Removals.** Operators that find different removed rows approve different hashes, so they agree on nothing and do not diverge. Nothing proves that the removals after an index are complete: a deviating leader can omit one,
  and a worker that has not yet learned of a version omits that version's.
- **Restores.** The selection depends on the source alone. A `.npy` file and an export of 0.4.0 do not record their assigned rows, so by default their restore still overwrites later seeds in the rows that they have.
- **Deltas.** The conversion of the base copies a shared buffer, and the decompressor is not borrowed across another call.
- **The bounds.** A saturated row only ever takes a wider pass. The reviewer did not recompute the probabilities.
- **Data of 0.4.0.** The recorded ledgers replay unchanged, also with the fix of finding 1. No upgrade was run.
