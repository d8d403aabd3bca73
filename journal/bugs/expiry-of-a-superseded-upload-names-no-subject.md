# The expiry of a superseded upload names no subject

**Found by** a tester that is a language model, on real processes, after the fix of [the old outbox](old-outbox-repeated-a-library.md).

**How it showed.** An outbox was sealed under one subject, and sent under a second one that had a recent upload. The helper signed its expiry, and a copy was then acked under the first subject. Its rows had 2 raters.

**Cause.** An upload is superseded only for the subject of the token that carries it, and neither the upload nor its expiry names a subject.

**Fix.** None yet. The ledger could bar the ID of an upload that it has expired in this way, and the helper sign only then. Signing no such expiry at all would make phones of 0.5.0 repeat their ratings after
[any old outbox](../phone-history.md), which is worse: this case needs one device key with two subjects, and those are two raters anyway.

**Test.** The expected failure `an_upload_that_expires_for_one_subject_is_listed_for_no_other`.
