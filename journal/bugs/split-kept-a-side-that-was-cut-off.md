# A split kept the side that could not reach the other operator

**Found by** a tester that is a language model, on real processes.

**How it showed.** Two of six workers could connect only to each other and to the coordinators. The four healthy workers were cordoned, and nothing was
published until the repair. When the network between two zones failed, the operators could keep different zones, with the same result.

**Cause.** The detector chose the side from accusations alone, and ignored `WorkerLoad::is_cut_off`. If a split has one direction, only the broken side accuses.

**Fix.** A worker that is cut off accuses no worker that is not, and is [cordoned itself](worker-without-outbound-links.md). If no healthy worker remains then,
the cordoned workers that reach the other operator return without a probe, which no active worker could answer. The leader waits 10 s for the helper to do that first.

**Cost.** Operators that have kept different zones stop until the helper has changed its side, which took 4 s on real processes. Under load,
[another bug](zone-split-hides-a-new-segment.md) still stops publication then.

**Tests.** `two_workers_without_outbound_links_are_cordoned_and_no_others`, `a_split_keeps_the_side_that_reaches_the_other_operator`,
`both_operators_keep_the_same_zone_of_a_split` and `workers_that_are_cordoned_as_cut_off_accuse_nobody_during_an_outage_between_the_operators`.
