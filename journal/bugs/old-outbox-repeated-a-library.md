# An old outbox repeated a library

**Found by** a tester that is a language model, on real processes.

**How it showed.** A session was cancelled after sealing, a new phone of the same subject sent the same ratings, and the old phone then delivered its outbox. 100 of 100 rows were summed twice.

**Cause.** A phone checked for lost sessions only before it trained, and the ledger listed an upload although its subject had been listed since its base version.

**Fix.** Under rules 5 such an upload is declined until the other one is published, and then expires. See [the design](../phone-history.md).

**Test.** `an_old_outbox_expires_once_another_upload_of_its_subject_is_published`, the ledger's `superseded.rs` and its reference, and the simulation's check of each round.
