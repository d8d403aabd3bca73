# `round_interval_ms` missed its rate

**Found by** a tester that is a language model, on real processes.

**How it showed.** With one of four workers as the only endpoint, rounds filled at a quarter of the configured rate. Behind a load balancer, with roles, they filled at 1.3 times that rate.

**Cause.** Each worker compared its own acks with its weight's share of the rate, whatever share of the phones reached it.

**Fix.** The primary compares the ledger's uploads with the rate, and tells the workers whether to defer sessions. With an interval of 15 s, rounds then filled in 14.9 and 15.1 s in those two cases.

**Test.** `the_status_defers_sessions_until_the_uploads_of_all_workers_are_due`.
