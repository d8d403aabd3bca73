# A confirmed pause was lost with the ledger

**Found by** the project's own records. A tester that is a language model showed it on real processes.

**How it showed.** One coordinator was wiped while another was restored, and uploads resumed although `duet pause` had been confirmed. `duet recover`
dropped a pause and drains too.

**Cause.** Blocks come back from the other operator. The settings were in the operator's own Raft log only.

**Fix.** The pause, the drains, the approval and the choice of HPKE key have a revision, and every worker stores them. A command waits for `copy_count` workers, and
[fails without them](unstored-setting-was-confirmed.md). The primary commits the [changes that its ledger lacks](old-record-undid-a-pause.md)
before it registers the worker. Starting paused after a recovery was rejected, because a
wipe beside a restore is not noticed, and an outage would need an administrator to end.

**Cost.** A change of these settings takes a synced write on workers, and in a new term it waits up to 1.5 s for the workers.

**Test.** `a_pause_a_drain_and_an_approval_outlast_the_loss_of_the_ledger` in `crates/duet/tests/cli/old_ledgers.rs`.
