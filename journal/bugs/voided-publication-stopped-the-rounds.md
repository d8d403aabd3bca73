# A voided publication stopped the rounds

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper signed a block that published version N+1, and the leader crashed before its commit. The helper's coordinators were restored from an older backup,
and `duet pause` voided the block. Round N was not published until the helper's coordinators restarted. The simulation showed that it needs no pause: a restored helper also objects
to a block that ends the epoch, and its latest version then went from N+1 back to N.

**Cause.** The replacement of a block is empty, so it voids the publication too. The helper's workers had loaded N+1 and dropped the layout
of round N, so they could not sum it again. They had reported their builds of N+1 when they registered, and the primary had ignored them because its ledger was still old.

**Fix.** A worker reports its builds again when their version becomes the next one. This also covers a version that both ledgers have lost.
The first fix also kept the publication in the replacement. That [lost an ack](replacement-concealed-a-lost-ack.md), and was undone.

**Cost.** One more event for each build of that version.

**Tests.** The two tests in `crates/duet-server/tests/simulation/pending_block.rs` whose names start with `publication_continues`.

**Follow-up.** Publication still stopped if either operator's workers had lost their builds, and the helper's latest version still went back.
A [later fix](workers-do-not-return-from-a-lost-version.md) ended both.
