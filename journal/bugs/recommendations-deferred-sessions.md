# Recommendations made the leader defer sessions

**Found by** a tester that is a language model, on real processes.

**How it showed.** With 48 recommendations for each upload, a round took 57 s in place of 20 s.

**Cause.** A worker counted every service discovery as the start of a session.

**Fix.** The SDK adds `skip_pacing=true` to every other one.

**Cost.** The leader learns before a fetch, and not only after it, that no upload will follow. A session right after a recommendation needs
one more request. Earlier SDKs are still counted.

**Test.** `recommendations_defer_no_session` and `only_a_training_session_counts_as_a_start`.
