# One slow link delayed every round

**Found by** a reviewer that is a language model.

**How it showed.** In the seeded simulation, one worker with 0.5 Mbit/s stayed active and delayed rounds beyond 10 s.

**Cause.** Pings are too small to show a lack of bandwidth, and every total waits for every accumulator.

**Tried, and removed.** Each worker timed a hedged transfer of 32 KiB to a neighbor and back once a second, and the primary judged that time like a disk's.
That passed the test. A tester that is a language model then gave all six workers of an operator the same limit of 20 Mbit/s, on real processes at 200,000 rows.
In three of four runs, four or five of them were cordoned in turn, and rounds took 26 to 48 s. Version 0.3.0 cordoned none, and took 21 to 28 s.
The probe waited behind the worker's own sums and shards, so it measured the queue and not the link, and the idle workers set the median.

**Fix.** The callers time their real transfers, and the primary compares the workers' bytes ([leases](../leases.md)).

**Test.** `a_worker_with_a_slow_network_card_delays_no_round` and `workers_whose_network_cards_are_all_slow_are_not_cordoned`.
