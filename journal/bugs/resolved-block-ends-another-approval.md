# A resolved block ends the approval of another change

**Found by** a tester that is a language model, on real processes.

**How it shows.** Under 0.3.0 an operator withdrew the change of a pending block, and approved another. After the upgrade it ran `duet resolve --approve` for the first. `duet withdraw`
then said that both operators had agreed on the second change, which was never applied.

**Cause.** An approval counts as agreed once a change with its sequence number is. The ledger keeps no hash of that change after its publication.

**Not fixed.** No fix was tried. Refusing the resolution would leave no way to keep the block, because a withdrawal needs a ledger that signs.

**Test.** `an_approval_that_a_resolved_block_supersedes_is_not_reported_as_agreed` is expected to fail.
