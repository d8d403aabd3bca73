# A round was sealed during the helper's pause

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper paused the rounds and became unreachable, and the leader's primary restarted. When the helper returned, an overdue round was sealed and published.

**Cause.** The leader knew of the helper's pause only from the last status in its primary's memory, and the helper signed any valid block.

**Fix.** The helper refuses a block that takes uploads or seals a round during its own pause, and the block is [voided](files-of-the-pending-block.md). A seal for an agreed change or for a reversal still passes.

**Cost.** The uploads that are in flight when the helper pauses get no verdict, and their phones send them again. Voiding their block transfers one checkpoint.

**Tests.** `the_helper_seals_no_round_during_its_own_pause` in `crates/duet/tests/promises/pending_block.rs`, and
`a_pause_forbids_uploads_and_seals_unless_a_change_waits` in `crates/duet-control/tests/control/pending.rs`.
