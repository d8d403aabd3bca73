# A late builder extended its own lease

**Found by** the seeded simulation, in 1 of 2,000 seeds.

**How it showed.** Beside one worker with a link of 62.5 KB/s, a round was published in 5.7 s, and the next one not in 10 s.

**Cause.** The repetition of the slow worker's build had read its accumulator, and took 3.4 s. That became the typical wait, so the slow worker's next lease lasted 12 s.

**Fix.** For 15 s after a worker has missed the lease of a build, its limit follows from the builds that its peers have finished in the current round, if there are any.
Forgetting the waits of every round with a miss would repeat the builds of a slow operator in each round.

**Test.** `a_wait_for_a_late_builder_does_not_extend_its_next_lease`.
