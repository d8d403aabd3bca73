# A load waited for libraries

**Found by** a tester that is a language model, in the source of an earlier fix.

**How it showed.** With a `min_round_size` of 1,000, `duet load` could wait for a library that no remaining session would send, or get rounds below their planned size. Neither occurred in five runs.

**Cause.** Its phones followed the ledger's advice, and its plan has a fixed number of sessions for each round.

**Fix.** They declare no library, and send all their rows in the first epoch. The workload is thus the same as in 0.5.0.

**Test.** None in the project, because it needs several rounds of 1,000 phones.
