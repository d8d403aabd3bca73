# A request for the version could show the time of training

**Found by** a language model that reviewed [the change that added the request](send-limit-outlasted-its-round.md).

**How it showed.** With an `upload_delay` of 11 s, `flush_outbox` asked for the latest version only if the upload had been prepared quickly. That time grows with the number of ratings.
`run_session` and delays below 10 s were not affected.

**Cause.** The age of the upload's base version was measured from the end of its preparation.

**Fix.** It is measured from the start, as `upload_delay` is.

**Cost.** None.

**Test.** `the_version_request_before_an_upload_does_not_show_the_time_to_prepare_it`.
