# A replacement that kept a publication concealed a lost ack

**Found by** a tester that is a language model, on real processes. No release had this bug.

**What was tried.** To fix a [stall](voided-publication-stopped-the-rounds.md), the replacement of a block kept that block's publication.

**How it showed.** Block X published a version and listed an upload. The helper paused and signed the replacement R, and both operators took a backup. The helper was restored from before R
and signed X, so the upload was acked. Both operators were then restored to their backups. They continued from R without an error, and the upload was in no list.

**Cause.** A block with a publication has an `AckedBlock`, which consists of its height and `term_id`. R had both in common with X, so it satisfied the workers' record of X.

**Fix.** The change was undone, because a silent loss is worse than a stall. A replacement is empty again and has no `AckedBlock`. In this case the deployment stops and reports the acked block that it lacks.

**Cost.** A publication can be voided again, which brought the stall back until the helper [stopped acting on a voidable publication](workers-do-not-return-from-a-lost-version.md).

**Test.** `an_empty_block_replaces_a_refused_publication` in `crates/duet-server/tests/simulation/pending_block.rs`.
