# A restore of embeddings alone reported no discarded contributions

**Found by** a tester that is a language model, on real processes.

**How it showed.** Under the ranking rule, a restore of a `.npy` export printed that it discards 0 contributions, and removed 1,020 from the embeddings. The restored embeddings had 2.8 to 5.5 times the file's norm.

**Cause.** The command counted the decrease of the count lanes, which such a file takes from the latest version. It also encoded each changed row as an import, which is free of noise.

**Fix.** Without the file's counts it prints an upper bound: all contributions to the rows whose sums change. A row with contributions gets the reliability that the embedding's norm implies.

**Test.** `a_restore_of_embeddings_alone_keeps_their_norms_and_counts_what_it_may_discard`.
