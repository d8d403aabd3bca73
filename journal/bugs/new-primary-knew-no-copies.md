# A new primary answered that no worker has a file

**Found by** a tester, which is a language model, on real processes.

**How it showed.** In 12 restarts of the primary, 8 exports failed with `no worker has a readable copy`.

**Cause.** The primary answered `LocateBlob` before the workers had registered.

**Fix.** It answers once it knows `copy_count` copies, or the registration period has ended.

**Cost.** In the first seconds of a term, a search for a file that lacks copies waits for that period.

**Tests.** `a_model_is_downloaded_just_after_a_change_of_primary`.
