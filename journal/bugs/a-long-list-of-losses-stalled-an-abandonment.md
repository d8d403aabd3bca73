# A long list of losses stalled an abandonment

**Found by** a tester that is a language model, on real processes, in its check of an earlier fix.

**How it showed.** With over 4,096 ranges of lost files, `duet abandon` chose a lost version as a shard's source, and asked to be repeated for ever.

**Cause.** It chose sources from the list that it abandons, which is cut to that size.

**Fix.** If that list is full, it asks the primary for the whole one.

**Test.** None in the project, because it needs over a hundred scattered shards that are lost in 33 versions.
