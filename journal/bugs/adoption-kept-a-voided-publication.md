# An adoption kept a voided publication

**Found by** a tester that is a language model, on real processes.

**How it showed.** A block that published version N+1 was [voided](voided-publication-stopped-the-rounds.md), and the helper was then restored to a backup that held it.
The helper adopted the leader's checkpoint and still listed N+1. Every build of N+1 failed, and no restart helped.

**Cause.** An adoption added all of the ledger's own records, manifests and operator updates to the checkpoint, and they overrode the checkpoint's.
The latest version was then the next one too, so it was built from itself.

**Fix.** An adoption keeps only the entries that precede the checkpoint's next version and that the checkpoint lacks.

**Cost.** None is known. It applies to checkpoints under rules 3, so no released log replays differently. Earlier releases voided no block.

**Test.** `an_adoption_keeps_nothing_of_a_voided_publication` in `crates/duet-ledger/tests/ledger/checkpoint.rs`.
