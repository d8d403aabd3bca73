# A withdrawn restore was published

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper approved a restore and its coordinators stopped. The leader approved within 3 s. During the outage both ran `duet withdraw` with
success. After the reconnection the restore was published, and undid 30 acked updates.

**Cause.** The agreement was in the leader's pending block. `duet withdraw` cleared the approval, slept and compared the number of agreed changes, which ignores that
block. The helper signed without looking at its own approval, and an endorsement does not expire while the epochs stand still.

**Fix.** Each primary proposes or appends a block with a change only while its operator approves that change, and [logs nothing else](commands-validated-outside-the-ledger.md) between that test and the block. So the order of the log decides
between a withdrawal and a block. The leader's withdrawal fails while the change is in its pending block, which the helper may have signed. The helper's succeeds until it has signed, and the block
is then [voided](files-of-the-pending-block.md). A leader that an earlier release left with a withdrawn change in its pending block proposes the replacement at once.

**Cost.** A helper that loses its approval with its ledger refuses a pending change that it may have signed before, and must approve it again.

**Tests.** `a_withdrawal_succeeds_only_if_it_keeps_the_change_from_being_signed` in
`crates/duet-control/tests/control/pending.rs`; `the_helper_signs_no_change_that_it_has_endorsed_and_withdrawn` in `crates/duet/tests/promises/pending_block.rs`.
