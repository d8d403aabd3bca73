# A guard's mark discarded the predicted pass of its shard

**Found by** a tester, a language model, on real processes. No release had the bug.

**How it showed.** With 262,144 rows, the built-in rule and no fault, all workers logged "an accumulator has other widths than the version records" for every shard in rounds 2 to 5. The sums were exact, but needed a further pass.

**Cause.** [The start at 16 bits](first-rounds-are-widened.md) recognized the first two rounds by a row's `round_count`. A mark overwrites that count, so a marked row got 16 bits in a round for which the preceding version had fixed another width.

**Fix.** The version's number identifies the first two rounds. No stored format changes.

**Cost.** A later version without a history starts at 8 bits, as in 0.3.0.

**Test.** `consecutive_versions_agree_on_the_width_of_a_marked_row`.
