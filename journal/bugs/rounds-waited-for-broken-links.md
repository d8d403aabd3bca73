# Rounds waited for links that were known to be broken

**Found by** a tester (a language model), on real processes.

**How it showed.** The helper's firewall dropped the leader's connections to 6 of its 8 workers. Every round took 17 s instead of 2 s, and
most uploads were refused.

**Cause.** In each round, the request for the other operator's total started at the shard's owner, and retried each worker for 3 s, even
if a check had already found no route to it.

**Fix.** The request skips every worker whose link is broken. If all are, it retries as before, and takes the first link that recovers.
With the tester's script, 45 versions were published in 70 s, at most 2.1 s apart (one run).

**Cost.** After a short break of a link, another worker may compute a total that the owner already has.

**Test.** `a_round_does_not_wait_for_workers_of_the_other_operator_whose_links_are_broken` in the simulation.

**Still open.** A worker probes only its 8 neighbors in the other operator, and finds further broken links one after another. With 18 of
24 workers blocked, the first round took 24 s in the simulation, and each later one under 1 s. Probing all workers at once was not tried,
because in a partition each worker would then keep connecting to every worker of the other operator. The expected failure is
`the_first_round_does_not_wait_for_each_of_many_blocked_workers`.
