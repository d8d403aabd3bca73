# A recovery discarded a newer ledger

**Found by** two testers that are language models.

**How it showed.** `duet recover` was accepted at a healthy operator. With a real recovery at the other, two empty ledgers signed a new chain, and 7 acked
uploads were deleted. It also replaced an intact replica with the other operator's restored ledger.

**Cause.** A recovery always began with an empty ledger, and every surviving replica was set aside. Its only test was that the other operator's height
was above 0, and that was made when the command ran, not when the request took effect.

**Fix.** The command only leaves a request. The members judge it on the reports of all addresses. If the group has a quorum, it is dropped. Otherwise
the member with the newest log appends a new membership to that log, in one transaction, and the others join it. Comparing the survivor's height with the
other operator's was rejected: that can change before the adoption, and it leaves no procedure when both operators have lost their quorum.

**Cost.** A recovery needs every address to answer, where a majority was enough. A silent member may hold the only current replica.

**Tests.** `recovery_waits_for_every_address_and_continues_the_newest_log` and `request_is_dropped_if_the_group_has_a_quorum` in `duet-consensus`;
`both_operators_recover_from_their_surviving_replicas` and `recovery_is_refused_at_an_operator_that_has_a_quorum` in `crates/duet/tests/cli/old_ledgers.rs`.
Three older tests required that a recovery discards a surviving log. They now require that it is kept, or first erase it.
