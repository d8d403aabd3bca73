# Workers do not return from a version that is voided or lost

**Found by** a language model, in the simulation, during the fix of [voided-publication-stopped-the-rounds.md](voided-publication-stopped-the-rounds.md).

**How it showed.** The helper signed a block that published version N+1, and the leader did not get the signature. The helper's workers restarted. Both operators' coordinators were
then restored from before that block. No version was published in the 60 s that the test observes. The same happens if only the helper's coordinators are restored and the block is voided.
One run of that case on real processes stalled too. A restart of the helper's coordinators did not end the stall, and a further restart of its workers did.

**Cause.** The restarted workers have loaded only N+1, and have forgotten their builds. While they run they never load an earlier version, so they lack the widths of round N.
A worker that has recorded the release of round N+1 would also refuse to sum round N again.

**Status.** Open. The serving tables and the widths would have to go back by one version, and the release record, which protects the uploads, would have to admit an earlier round.
A replacement that kept the publication avoided the voided case, but [lost an ack](replacement-concealed-a-lost-ack.md).

**Tests.** `restarted_workers_return_from_a_voided_version` and `restarted_workers_return_from_a_version_that_both_ledgers_have_lost`, which are expected to fail.
