# A segment that spans two rounds outlives the first

**Found** by a tester that is a language model, as a lead.

**How it shows.** Published uploads stay stored until the next round is published.

**Cause.** A segment is deleted as a whole, once every round that lists one of its uploads is published.

**Kept.** The segment would have to be rewritten at four workers, and its receipt signed again, to delete sealed shares one round earlier. The promise now states this bound.

**Test.** `a_segment_that_spans_two_rounds_is_deleted_once_both_are_published`.
