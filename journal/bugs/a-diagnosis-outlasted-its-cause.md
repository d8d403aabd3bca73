# A diagnosis outlasted its cause

**Found by** a tester that is a language model, on real processes.

**How it showed.** 1 to 10 s after a captive portal had ended, 5 of 6 sessions with an outbox failed with `CaptivePortal`.

**Cause.** While the cached service was young enough, a call started a refresh without waiting for it, and then read the diagnosis of the earlier
refreshes.

**Fix.** A call waits for the refresh while the cache holds a diagnosis. Refreshes are still at least 500 ms apart.

**Cost.** A call behind a portal that is still there fails one refresh later.

**Test.** `a_diagnosis_does_not_end_a_call_after_its_cause_has_ended`.
