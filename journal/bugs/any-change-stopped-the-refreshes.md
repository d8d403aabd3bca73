# Any co-signed change stopped the refreshes

**Found by** a review of the source by a language model. The case of a growth was a known issue.

**How it showed.** After a growth or any change of parameters, even of the retention, no refresh succeeded until the next index was built: 22 s at 2,000,000 rows, and minutes at 30,000,000.

**Cause.** Phones and workers use an index only with rows of the same `change_count`, and a growth also dropped it from the workers' memory.

**Fix.** The operators [reissue](../reissuing-an-index.md) the index.

**Test.** `an_index_is_reissued_after_a_change_that_keeps_its_tracks_and_built_after_a_restore`.
