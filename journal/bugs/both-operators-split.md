# Rounds stopped while both operators were split

**Found by** a reviewer that is a language model.

**How it showed.** With all four copies of a segment on cordoned workers, nothing was published until the repair.

**Cause.** A worker asked only an active worker of the other operator, which could not reach that operator's holders either.

**Fix.** A worker then also asks one of the other operator's workers that are cordoned as unreachable, chosen at random. The links between the operators must work.
The [coordinators now carry such files](zone-split-hides-a-new-segment.md), which replaced this fix.

**Cost.** One more call for a blob that no active worker has.

**Test.** `rounds_are_published_while_both_operators_workers_are_split`.
