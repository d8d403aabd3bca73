# A pause voided an ack of an earlier release

**Found by** a tester that is a language model, on real processes.

**How it showed.** 0.2.2 or 0.3.0 was stopped just after an ack, and upgraded. The helper's coordinators were recovered, and the leader paused before they returned.
In 8 of 8 runs with slow writes, `duet audit --ack` then found the upload in no list.

**Cause.** A pending block may be voided, because no ack precedes the leader's commit. That holds only under rules 3. The earlier releases acked first.

**Fix.** A block of earlier rules that has submissions is signed in spite of a pause, and waits for its epoch instead of being voided.
A second tester lost the ack without a pause, by starting the holders of its segment 20 s late. The helper now waits an hour for the files of such a block, instead of 10 s.
That tester also lost acks in a block with an approved change, because approvals of 0.3.0 have no witnesses. Such a block now needs only the approval in the ledger.

**Cost.** Such a block can add uploads during a pause, until the ledger has its first block of rules 3. If its files are gone, the ledger waits for that hour.
Its change is published if a restore has revived the withdrawn approval.

**Still open.** The block is still voided if none of its files can be copied in that hour, because an earlier release could delete those of an unacked block.
It is also voided if its change is not approved. Earlier releases did not record withdrawals, so a lost approval
looks like a withdrawn one, and signing would publish a change whose withdrawal was confirmed. A replacement that keeps the submissions has not been tried.

**Tests.** `a_pause_voids_no_block_that_an_earlier_release_may_have_acked`, `a_block_that_an_earlier_release_may_have_acked_needs_no_witnesses` and `a_block_that_an_earlier_release_may_have_acked_waits_for_late_workers`.
`a_lost_approval_voids_no_block_that_an_earlier_release_may_have_acked` and `a_block_that_an_earlier_release_may_have_acked_waits_for_a_day` are expected to fail.
