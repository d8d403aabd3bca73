# The leader's pause voided a seal whose list the helper had released

**Found by** two testers that are language models, on real processes.

**How it showed.** The helper signed a seal, and the leader crashed before it had the signature. The helper's coordinators were restored, and the leader ran `duet pause` in the outage.
If the helper's workers started late, the acked round was never published. If they started first, the ledgers did not synchronize until `duet resume`.

**Cause.** The helper could not tell a block's replacement from any other block, and signed it with no worker registered. Their release records then made it refuse every later block.
With the workers there it refused the replacement, and the leader never sent the original again. The helper's own objections (its pause, a missing approval, the age of the epoch)
had the first mistake too: they waited 1.5 s for the workers, whether or not any came.

**Fix.** Every voiding is one call, `ReplaceBlock`, with both blocks. If the original seals a round and the helper's primary has not yet co-signed a block, it waits until `copy_count` workers
have registered and the registration period has passed after that. It signs the original if its ledger lacks a release, and otherwise the replacement.

**Cost.** Such a block holds up the ledger until the helper has `copy_count` workers. A seal that the helper had released takes effect in spite of a later pause.

**Still open.** If `copy_count` workers that were down during the release start first, and all that recorded it start later, the block is still voided. A restored ledger does not know which
workers exist, so it cannot wait for all of them, and a helper that never voided a seal after a restart would seal rounds during a pause.

**Tests.** `a_pause_voids_no_released_seal_if_the_helpers_coordinators_start_first` and `a_pause_voids_no_released_seal_if_the_helpers_workers_start_first`.
`a_pause_voids_no_released_seal_if_workers_without_its_record_start_first` is expected to fail.
