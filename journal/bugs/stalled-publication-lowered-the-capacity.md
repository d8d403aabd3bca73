# A stalled publication lowered the estimate of the capacity

**Found by** a language model that read the credits.

**How it showed.** While rounds are full, a worker counts the first 20 s without an ack as a slow publication. If the stall lasted longer, it kept what it had learned, which is 2 uploads a second with fast phones.

**Fix.** Once the stall counts as a fault, the estimates from before it return. This has not run on real processes.
One ack during the stall still keeps what was learned before it, and publications that all take over 20 s now teach nothing.

**Test.** `a_stalled_publication_leaves_the_capacity_unchanged`.
