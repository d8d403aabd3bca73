# A fetch with an expired key was not retried

**Found by** a tester that is a language model, on real processes.

**How it showed.** After the helper's clocks jumped 4 days, fetches failed as `Rejected` for about 7 s.

**Cause.** `key_expired` is final for an upload, and a fetch had the same rule.

**Fix.** The phone refreshes the sealing keys, and seals a new fetch.

**Cost.** None.

**Test.** `a_fetch_with_an_expired_key_is_sealed_again_to_the_current_keys`.
