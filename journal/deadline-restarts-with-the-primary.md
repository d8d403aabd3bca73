# A change of primary restarts a round's deadline

**Found by** a tester that is a language model, on real processes. It is not fixed.

**How it showed.** With `round_deadline_ms = 20000` and the leader's primary restarted every 15 s, a round above its minimum size was still open after 61 s.

**Cause.** The age of the open round is kept only in the primary's memory. The ledger's epochs cannot replace it, because their timer restarts too. The leader's ledger must record the age.

**Test.** `a_round_is_sealed_although_no_primary_lasts_until_its_deadline` in `crates/duet/tests/promises/round_deadline.rs` is expected to fail.
