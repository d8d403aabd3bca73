# A lower boundary revived removed tracks

**Found by** a tester that is a language model, on real processes.

**How it showed.** After `duet parameters --assigned-rows` below removed rows, `duet catalog add` printed those rows, and the removed tracks returned to the top 10.

**Cause.** The status `Unassigned` replaced `Removed`, and nothing else records a removal.

**Fix.** A removed row keeps its status and its sums under any boundary, and no addition takes it. `duet parameters` also refuses such a boundary at once.
The chain could not enforce that, because it knows only the number of removed rows, and nothing of the removals under earlier releases.

**Test.** `no_boundary_gives_a_removed_row_to_another_track`.
