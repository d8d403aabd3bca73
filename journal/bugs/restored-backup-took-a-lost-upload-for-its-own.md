# A restored backup took a lost upload for its own

**Found by** three testers that are language models, on real processes.

**How it showed.** A backup held an upload that `opt_out` had discarded. The phone sent a new rating, was restored, and sent it again.

**Cause.** The state excused every listing in the rounds that could hold the discarded upload.

**Fix.** A listing names its upload, and the state keeps the IDs of those that left it without an ack. See [the design](../phone-history.md).

**Test.** `a_listing_tells_a_discarded_upload_from_a_lost_one`, and the SDK's `history_model.rs`.
