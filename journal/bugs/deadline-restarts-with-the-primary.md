# A change of primary restarts a round's deadline

**Found by** a tester that is a language model, on real processes.

**How it showed.** With `round_deadline_ms = 20000` and the leader's primary restarted every 15 s, a round above its minimum size was still open after 61 s.

**Cause.** The age of the open round was kept only in the primary's memory. The ledger's epochs cannot replace it, because their timer restarts too.

**Fix.** The leader's primary commits the age to its own ledger, and the next one continues from there. No wall clock is read, so time without a primary does not count.

**Cost.** One small commit a second in a new term, slowing to one in 10 s, until the round is overdue. A change of primary loses up to that interval.

**Test.** `a_round_is_sealed_although_no_primary_lasts_until_its_deadline` in `crates/duet/tests/promises/round_deadline.rs`.
