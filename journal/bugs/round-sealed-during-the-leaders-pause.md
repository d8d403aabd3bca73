# A round was sealed during the leader's pause

**Found by** a tester that is a language model.

**How it showed.** The helper was down when a round's deadline passed. `duet pause` succeeded at the leader, and the round was sealed and published when the helper returned.

**Cause.** The seal was already in the pending block, which the leader tested against its approval but not against its pause.

**Fix.** Both operators apply the same test to a block, and the leader voids one that fails it. The leader tests it after it has found the helper's primary: a first attempt
tested it before that search of up to 5 s, and the new test failed. If the helper has signed that block, the leader adopts it.

**Cost.** A pause under load can transfer one checkpoint, and the phones of the voided block retry.

**Test.** `a_pause_during_an_outage_holds_back_the_seal_in_the_pending_block`.
