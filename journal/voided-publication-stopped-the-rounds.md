# A voided publication stopped the rounds

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper signed a block that published version N+1, and the leader crashed before its commit. The helper's coordinators were restored from an older backup,
and `duet pause` voided the block. Round N was not published until the helper's coordinators restarted. The simulation showed that it needs no pause: a restored helper also objects
to a block that ends the epoch, and its latest version then went from N+1 back to N.

**Cause.** The replacement of a block was always empty, although no objection but missing files concerns a publication. The helper's workers had loaded N+1 and dropped the layout
of round N, so they could not sum it again. They had reported their builds of N+1 when they registered, and the primary had ignored them because its ledger was still old.

**Fix.** The replacement keeps the publication. It is empty only if the helper lacks files of the original or objects to that replacement too.
A version can still be lost with both ledgers, so a worker also reports its builds again when their version becomes the next one.

**Cost.** A restored helper signs such a replacement only once its workers have the version's files. `ReplaceBlock` can answer with an objection, in the unreleased RPC version 3.

**Tests.** `crates/duet-server/tests/simulation/pending_block.rs`. One case is [open](workers-do-not-return-from-a-lost-version.md).
