# Workers do not return from a version that is voided or lost

**Found by** a language model, in the simulation, during the fix of [voided-publication-stopped-the-rounds.md](voided-publication-stopped-the-rounds.md).

**How it showed.** The helper signed a block that published version N+1, and the leader did not get the signature. The helper's workers restarted. Both operators' coordinators were
then restored from before that block. No version was published in the 60 s that the test observes. The same happens if only the helper's coordinators are restored and the block is voided.
One run of that case on real processes stalled too. A restart of the helper's coordinators did not end the stall, and a further restart of its workers did.

A tester, a language model, showed the voided case on real processes with no restart of a helper's worker. Publication stalled for 45 s or more after a restart of the leader's
coordinators and workers (3 of 3 runs), and when one of the helper's workers stayed down (2 of 2). The same restarts at the helper ended it (5 of 5).

**Cause.** The helper's restarted workers have loaded only N+1, and have forgotten their builds. While they run they never load an earlier version, so they lack the widths of round N.
A worker that has recorded the release of round N+1 would also refuse to sum round N again.
Builds are known only in memory, so an operator that has lost one must build N+1 again, from both operators' totals. Even the helper's running workers have dropped the totals and the layout of round N.

**Status.** Open. The serving tables and the widths would have to go back by one version, and the release record, which protects the uploads, would have to admit an earlier round.
A replacement that kept the publication avoided the voided case, but [lost an ack](replacement-concealed-a-lost-ack.md).

**Tests.** `restarted_workers_return_from_a_voided_version`, `a_restarted_leader_builds_a_voided_version_again` and
`restarted_workers_return_from_a_version_that_both_ledgers_have_lost`, which are expected to fail.
