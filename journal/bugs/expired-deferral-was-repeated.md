# An open phone repeated an expired deferral

**Found by** a tester that is a language model, on real processes.

**How it showed.** After one deferral, an offline session and the next online one were deferred too, although the leader deferred nobody.

**Cause.** A failed refresh kept the deferral together with the sealing keys.

**Fix.** The deferral is cached apart and expires with its answer.

**Cost.** None.

**Test.** `an_expired_deferral_is_not_repeated_after_a_failed_refresh`.
