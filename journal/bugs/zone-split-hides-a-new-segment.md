# An upload that is acked at the start of a zone split stopped publication

**Found by** the control run of `both_operators_keep_the_same_zone_of_a_split`, written by a developer that is a language model.

**How it shows.** The workers' links between two zones failed at both operators, and both kept the same zone. Nothing was published for the remaining 83 s of the run,
because no active worker could read a segment. Real processes under load stopped in the same way in 3 of 3 runs, until the repair.

**Cause.** For about 4 s, until it is cordoned, the other zone still acks uploads, and can store their copies only in itself. No worker of the remaining zone reaches any of the four.

**Options.** A worker could refuse to ack with all copies in one zone. That stops uploads whenever one of two zones fails, and does nothing for shards, so it was not built.
Reading through the other operator ([both-operators-split.md](both-operators-split.md)) needs a link that this split also cuts.

**Fix.** A cordoned worker has a session, so the coordinators reach it. A call to a worker that is cordoned as `unreachable` goes through the first coordinator whose
proxied ping it answers. The route is searched for each call and not maintained, because thousands of links can cross the split of a large operator, and only a few files need one.
This replaces the read through the other operator's cordoned workers.

**Test.** `an_upload_that_is_acked_at_the_start_of_a_zone_split_stops_no_round`.
