# One slow link delayed every round

**Found by** a reviewer that is a language model.

**How it showed.** In the seeded simulation, one worker with 0.5 Mbit/s stayed active and delayed rounds beyond 10 s.

**Cause.** Pings are too small to show a lack of bandwidth, and every total waits for every accumulator.

**Fix.** Each worker times a hedged transfer of 32 KiB to a neighbor and back once a second, and the primary judges that time like a disk's. The new reason is `slow_network`.
A link that is slow but passes this probe can still delay the sums of a large catalog.

**Cost.** Each worker sends and receives 64 KiB a second.

**Test.** `a_worker_with_a_slow_network_card_delays_no_round`.
