# A growth ended the first epoch

**Found** by a tester that is a language model, following the guide to a changing catalog.

**How it showed.** After `duet catalog grow` in a new deployment, an epoch of MovieLens 100K sent 943 rows in place of 87,741. NDCG@10 was 0.068, below popularity's 0.143.

**Cause.** [An earlier fix](first-epoch-reopened.md) made any change of parameters end the first epoch, because a phone could not tell whether it had ended before. A growth is such a change.

**Fix.** There is no first epoch any more. The ledger decides [which rounds take libraries](../library-rounds.md) from the uploads that it lists, and a change affects none of its counts.

**Test.** `a_change_of_parameters_does_not_end_the_rounds_with_libraries`.
