# An upload that is acked at the start of a zone split can stop publication

**Found by** the control run of `both_operators_keep_the_same_zone_of_a_split`, written by a developer that is a language model. The bug is open.

**How it shows.** The workers' links between two zones failed at both operators, and both kept the same zone. Nothing was published for the remaining 83 s of the run,
because no active worker could read a segment. Real processes under load stopped in the same way in 3 of 3 runs, until the repair.

**Cause.** For about 4 s, until it is cordoned, the other zone still acks uploads, and can store their copies only in itself. No worker of the remaining zone reaches any of the four.

**Why it is open.** No fix was tried. Either the coordinators must carry files across the split, or a worker must not ack with all copies in one zone, which would stop uploads whenever a zone fails.

**Test.** `an_upload_that_is_acked_at_the_start_of_a_zone_split_stops_no_round` is expected to fail.
