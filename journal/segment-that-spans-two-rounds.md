# A segment that spans two rounds outlives the first

**Found** by a tester that is a language model, as a lead.

**How it shows.** Published uploads stay stored until the next round is published.

**Cause.** A segment is deleted as a whole, once every round that lists one of its uploads is published.

**Not fixed.** No fix has been tried. The segment would have to be rewritten, and its receipt signed again.

**Test.** `the_published_uploads_of_a_segment_that_spans_two_rounds_are_deleted` is expected to fail.
