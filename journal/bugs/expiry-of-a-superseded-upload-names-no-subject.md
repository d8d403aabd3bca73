# The expiry of a superseded upload names no subject

**Found by** a tester that is a language model, on real processes, after the fix of [the old outbox](old-outbox-repeated-a-library.md).

**How it showed.** An outbox was sealed under one subject, and sent under a second one that had a recent upload. The helper signed its expiry, and a copy was then acked under the first subject. Its rows had 2 raters.

**Cause.** An upload is superseded only for the subject of the token that carries it, and neither the upload nor its expiry names a subject.

**Fix.** The SDK accepts only a new statement, which holds for every subject: the helper signs it once no round can hold the upload. It asks on the old route, because it would take the
`not_found` of an earlier worker for a listing. The ratings of a refused or discarded upload that the phone's own has superseded wait for up to `max_staleness` rounds again, as in 0.5.0.

| Option | Why not |
|---|---|
| Sign the subject, and store it with the upload | The statement would be true, but the upload could still be sent under another subject afterwards. |
| The ledger bars the upload's ID | Any device could grow that state, and the bar would be final only with a later publication. |
| Sign no early expiry for phones of 0.5.0 either | They would repeat their ratings after [any old outbox](../phone-history.md), which is worse. |

So phones of 0.5.0 keep the bug. It needs one device key with two subjects, and remains a known issue.

**Test.** `an_upload_that_expires_for_one_subject_is_counted_once_for_another`, and the expected failure `the_expiry_for_a_phone_of_0_5_0_holds_for_every_subject`.
