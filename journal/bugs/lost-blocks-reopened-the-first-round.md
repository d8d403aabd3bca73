# Lost blocks reopened the first round

**Found by** a tester that is a language model, on real processes, in its check of an earlier fix.

**How it showed.** After an abandonment of blocks on empty coordinators, a newcomer's library could be summed among returning phones.

**Cause.** The ledger had counted no upload, so it took the open round for the first, in which every upload counts as a library.

**Fix.** An abandonment of blocks forgets the counts and the reserve, and assumes that there were uploads.

**Test.** `the_round_after_lost_blocks_is_not_taken_for_the_first`.
