# The rule for cut-off workers cordoned healthy ones

**Found by** a tester that is a language model, on real processes. Both cases are regressions of [that rule](worker-without-outbound-links.md), whose bug stopped all rounds.

**How it showed.** With resets of the link between the operators about every 3 s, 5 of 8 runs cordoned healthy workers. The loss of 14 of the helper's 16 workers
together with its quorum gave up to 14 cordons at the leader. Acks fell by at most 7%.

**Cause.** The evidence of one outage outlasted the worker's recovery, so two short ones counted as one that persists. In the second case all 8 neighbors of a worker were dead, and the old directory offered no others.

**Fix.** A report that the worker has a route again ends that evidence.

**Still open.** No fix was tried for the second case, in which the primary sees the same reports as for a worker without outbound links. A new primary also
starts the rule's 7 s again, which left 14.5 s between publications.

A reviewer that is a language model found by reading that the fix also ends the evidence when a new neighbor's link is still unchecked, or a route through a proxy returns.
Such a change every 3 s prevents the cordon. Requiring an answer too was not tried. `a_worker_that_is_cut_off_is_cordoned_while_its_neighbors_change` is expected to fail.

**Tests.** `separate_short_outages_between_the_operators_cordon_nobody`. `the_loss_of_most_of_the_other_operators_nodes_cordons_nobody` and
`a_new_primary_cordons_workers_without_outbound_links_in_time` are expected to fail.
