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

## Workers without the record

The block was still voided if `copy_count` workers that were down during the release started first, and all that recorded it started later. A restored ledger does not know which
workers exist, so it cannot wait for all of them.

**Cause.** The helper released a list as soon as it had signed the seal, while the leader could still void that block.

**Fix.** The leader's status names its open round, and the helper plans the sum of a round only once that is a later one. The leader never voids a block that it has committed, so
a pending seal has no release. The wait for the workers remains for the releases of version 0.3.0, and for a leader whose ledger is restored too.

**Cost.** The helper's sum starts after the leader's commit and one status exchange, which the commit triggers. The evaluation of uploads does not wait. `PeerStatus` has one more field.

**Tests.** `a_pause_voids_no_released_seal_if_workers_without_its_record_start_first` accepts a voided seal only if no worker has a release, and requires that the round is then published.
`a_pause_voids_no_released_seal_if_the_helpers_coordinators_start_first` and `a_pause_voids_no_released_seal_if_the_helpers_workers_start_first` now write the release records by hand,
because the workers no longer do so at that point.
