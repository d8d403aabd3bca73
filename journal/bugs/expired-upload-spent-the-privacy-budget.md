# An expired upload spent the privacy budget

**Found by** a tester that is a language model, on real processes.

**How it showed.** With `max_session_count = 1`, `opt_out` discarded an unsent upload, and one empty session preceded its expiry. The listener never contributed.

**Cause.** An expiry lowered the session count only if no session had followed, and empty sessions raised it too.

**Fix.** The expiry of an upload within the budget always returns its part, whatever followed.

**Test.** `the_privacy_budget_is_spent_exactly_unless_an_upload_is_lost`.
