# Workers do not return from a version that is voided or lost

**Found by** a language model, in the simulation, during the fix of [voided-publication-stopped-the-rounds.md](voided-publication-stopped-the-rounds.md).

**How it showed.** The helper signed a block that published version N+1, and the leader did not get the signature. The helper's workers restarted. Both operators' coordinators were
then restored from before that block. No version was published in the 60 s that the test observes. The same happens if only the helper's coordinators are restored and the block is voided.
One run of that case on real processes stalled too. A restart of the helper's coordinators did not end the stall, and a further restart of its workers did.

A tester, a language model, showed the voided case on real processes with no restart of a helper's worker. Publication stalled for 45 s or more after a restart of the leader's
coordinators and workers (3 of 3 runs), and when one of the helper's workers stayed down (2 of 2). The same restarts at the helper ended it (5 of 5).

**Cause.** The helper acted on a publication as soon as it had committed the block, before the leader had. It named N+1 as its latest version. Its workers loaded N+1, dropped the totals and
the layout of round N, deleted its segments and could release round N+1. Workers never go back, so they could not sum round N again, which an operator that has lost a build needs.

**Fix.** The helper treats the publication in its last block as voidable until the leader's status or a worker's record names exactly that block. Meanwhile its workers keep
version N, delete nothing and sum no later round. The status and the list of models omit N+1, and a request for its record or its manifest fails, through a gateway too. The leader sends its status at once after a publication.
The workers get the version together with the record of its block, so a later loss of that block from both ledgers [stops the deployment](publication-rolled-back-by-two-restores.md).
An earlier attempt kept the publication in the replacement, and [lost an ack](replacement-concealed-a-lost-ack.md).

**Cost.** No format changes. The helper's workers load a version later, by the leader's commit and one message. If the primaries lose contact between those two, this fix
[stalled fetches](withheld-version-stalled-fetches.md) and [blocked drains](voidable-version-blocked-a-drain.md), and [the status could decrease](helper-status-shows-a-voidable-version.md).

**Limits.** Version 0 is shown at once, because no worker records its block. A helper's primary that lacks a recorded block shows its whole ledger, and reports it as unsynchronized.
The coordinators' metric of the published version still follows each replica's ledger.

**Tests.** In `crates/duet-server/tests/simulation/pending_block.rs`: `the_latest_version_of_a_restored_helper_does_not_decrease_when_its_block_is_voided`,
`restarted_workers_return_from_a_voided_version`, `a_restarted_leader_builds_a_voided_version_again`, `restarted_workers_return_from_a_version_that_both_ledgers_have_lost`,
`a_voided_version_is_built_again_while_workers_of_the_helper_stay_down` and `phones_fetch_in_an_outage_that_interrupts_a_publication`.
On real processes, the tester's script stalled in 2 of 2 runs without the fix. With it, 5 of 5 runs voided the block and had no stall and no violation.
