# An app's own rule ignored the pacing

**Found by** a tester that is a language model, on real processes.

**How it showed.** With `round_interval_ms = 60000`, 300 of 300 sessions were admitted, 14 rounds were published in 30 s, and the delay to the next session stayed 0.

**Cause.** Only `run_session` asked for a deferral and drew that delay.

**Fix.** The two steps of such a session do both, through the same functions.

**Cost.** The leader can now defer a `fetch_rows` that no upload follows.

**Test.** `a_session_of_an_apps_own_rule_is_deferred_and_scheduled_too`.
