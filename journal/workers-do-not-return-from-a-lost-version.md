# Workers do not return from a version that both ledgers have lost

**Found by** a language model, in the simulation, during the fix of [voided-publication-stopped-the-rounds.md](voided-publication-stopped-the-rounds.md).

**How it showed.** The helper signed a block that published version N+1, and the leader did not get the signature. The helper's workers restarted. Both operators' coordinators were
then restored from before that block. No version was published in the 60 s that the test observes.

**Cause.** The restarted workers have loaded only N+1, and have forgotten their builds. They never load an earlier version, so they lack the widths of round N.
By the code, the same follows if missing files void such a block. A worker that has recorded the release of round N+1 would also refuse to sum round N again.

**Status.** Open. The serving tables and the widths would have to go back by one version, and the release record, which protects the uploads, would have to admit an earlier round.

**Test.** `restarted_workers_return_from_a_version_that_both_ledgers_have_lost`, which is expected to fail.
