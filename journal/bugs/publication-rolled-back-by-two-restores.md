# Two restored ledgers rolled a publication back

**Found by** a tester that is a language model, in the fix of [two-restored-ledgers-forked.md](two-restored-ledgers-forked.md).

**How it showed.** Both operators' coordinators were restored from backups between a round's seal and its publication. The latest version went from 1 to 0, and was never published again, because its segments had been deleted.

**Cause.** The workers' recorded height advanced only with an upload or a seal.

**Fix.** It also advances with a publication, so such ledgers now stop with a message until a later one is supplied. The chain itself names that block, so a new primary passes it on too. The workers get it with the first status after the publication.

**Test.** `the_workers_record_a_publication_that_follows_the_last_ack_and_the_seal`.
