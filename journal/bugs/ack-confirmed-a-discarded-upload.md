# An ack confirmed a discarded upload

**Found by** the SDK's seeded model of a phone's history, with seed 63.

**How it showed.** Under the rating rule, a rating in a rejected upload was never sent, although its expiry was signed.

**Cause.** A second upload on the same version was acked in a later round. That ack dated every role that named the version, so the expiry took the first upload's role for a later session's.

**Fix.** An outbox keeps only the rows whose role it has changed.

**Test.** `the_ack_of_another_upload_on_the_same_version_does_not_confirm_a_discarded_one`.
