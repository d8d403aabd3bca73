# A starting worker judged tokens by its own clock

**Found** by a tester that is a language model. A worker whose clock was 2 days ahead answered `token_expired` to a valid token after a restart, which the SDK does not retry.

**Cause.** Until the first check-in was answered, the agreed time fell back to the machine's own.

**Fix.** Token verification has no such fallback, and answers `unavailable` until a coordinator has told the time. The worker can serve nothing without one anyway.

**Test.** `a_worker_that_has_heard_no_other_clock_judges_no_token`.
