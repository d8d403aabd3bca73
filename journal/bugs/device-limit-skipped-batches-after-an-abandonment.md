# The device limit skipped batches after an abandonment

**Found** in the source by a reviewer that is a language model.

**How it showed.** After an abandonment removed batches from the open round, as many later batches were not counted, so their devices could exceed `max_device_listings`.

**Cause.** The limiter remembered the index of the next batch.

**Fix.** It remembers the segments that it has counted in the round. An index that is clamped to the round's length would count twice in a copy from a coordinator that is ahead.

**Test.** `an_upload_counts_after_an_abandonment_has_shortened_its_round`.
