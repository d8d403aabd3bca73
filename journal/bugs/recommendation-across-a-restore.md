# A recommendation combined rows from before and after a restore

**Found by** a tester that is a language model, on real processes.

**How it showed.** A call of `recommend` during `duet model restore` returned an answer that neither model gives.

**Cause.** Each fetch of a call accepts any version at least as high as the last. A round moves rows little, but a restore can replace them all, so the phone fitted the listener to one model and ranked
rows of another. It also kept the parameters of its first fetch.

**Fix.** A fetch response no longer folds a nonzero `change_count` into the hash of its co-signed record. When that count rises within a call, the phone repeats all earlier fetches of the call, whichever rows have changed, so the traffic does not depend on the ratings.

**Cost.** Up to 100 further fetches for each change that is published during a call. After the first change, a response is up to 76 bytes longer, within the bound that 0.3.0 accepts.
A leader of 0.3.0, or one that deviates, can still hide the count.

**Test.** `recommend_combines_no_rows_from_before_and_after_a_restore`.
