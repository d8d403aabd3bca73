# Repair and drains omitted the files of the pending block

**Found by** a tester that is a language model, on real processes.

**How it showed.** Under load the helper went down and lost its worker disks. The leader replaced its workers one at a time, and every
drain succeeded. When the helper returned, it signed the block that had been pending since the outage began. That block's uploads existed nowhere, so
their round, with about 100 acked uploads, was never published. The same happened to the rows of a restore whose approval was withdrawn.

**Cause.** The scheduler required only the blobs of the co-signed chain and of the operator's approval. The leader could not take a block back, and the
helper signed it on the strength of receipts of any age.

**Fix.**

- The blobs of the pending block are required at the leader: its new segments, the rows of its change and the shards of its version.
- The helper tests the first block of a term, and any block after a gap, against its workers' files, and has the missing ones copied.
- If they have not arrived after 10 s, it refuses. The leader then signs an empty block of the same height, and the helper's log decides between the two. The leader adopts the helper's state, so no stored format changes.
- The leader acks only after its own commit of the helper's signature.

A signed and logged refusal was the first design. It needs a record of refused headers at the helper, so that a delayed call cannot revive one. The
replacement needs no state, because the helper commits one block for each height anyway.

A helper whose ledger was restored cannot know whether it has signed the pending block before. Acking after the third commit makes that irrelevant for uploads. If a worker
has a release record of a list that the ledger lacks, that proves an earlier signature, and the helper signs again. The timeout does not run while either operator has no workers.

**Cost.** An ack waits for one more Raft commit at the leader. The first block after an outage waits up to 10 s for its files, and voiding a block transfers one checkpoint. A helper that refuses a block holds the leader's
signatures of two blocks of one height, so a header that it presents is no proof of a fork unless it is followed by another.

**Tests.** `a_drain_waits_for_the_segments_of_the_pending_block` and `the_helper_copies_the_files_of_a_late_block_or_refuses_it` in
`crates/duet-control/tests/control/pending.rs`; `a_block_whose_segment_exists_nowhere_is_voided` and `a_segment_that_only_the_leader_has_is_copied_and_listed` in
`crates/duet/tests/promises/pending_block.rs`.

With the original reproductions, the round is published after the workers are replaced or lose their disks. The one with the withdrawn restore now ends at the leader's refused withdrawal. Continued past
that point, the leader kept the rows through its drains, the helper's withdrawal took effect, and the next rounds were published.
The one in which both operators drain while apart passed with this fix alone. It now ends at the helper's drain, which is refused because that ledger has not caught up.
