# A voided block made confirmed lists count as deleted

**Found by** a tester that is a language model, on real processes.

**How it showed.** The two workers that held an old list, which only the leader retained, were stopped. `duet pause` at the helper then voided one block.
That list and all earlier ones were reported as past their retention until the workers returned.

**Cause.** After every `ReplaceBlock` the leader adopts the helper's checkpoint. Every adoption reset the [confirmation of the lists](stopped-workers-made-lists-count-as-deleted.md),
because a ledger that has lost part of its log cannot know what was deleted meanwhile. This ledger had lost nothing.

**Fix.** An adoption resets the confirmation only if it skips more than one block and a publication. The test of the height covers the helper that signs the original block,
with its publication, instead of the replacement.

**Cost.** None is known. Only the unreleased format 3 logs a retention policy, so no released log replays differently.

**Test.** `the_adoption_after_a_replaced_block_lets_no_list_be_missing` in `crates/duet-ledger/tests/ledger/retention.rs`.
