# A link that drops large packets stops publication

**Found by** a tester that is a language model, on real processes. Version 0.3.0 has the bug too.

**How it showed.** Packets above 1,400 bytes were dropped between two of the leader's five workers. No round was published for the 40 to 50 s of the fault, uploads were
refused, and every worker stayed active. No data was lost. A complete cut of the same link delayed rounds by at most 1.2 s.

**Cause.** `check_link` ends when a small `BulkPing` is answered, and takes the link for congested as long as a small `Ping` is, so no proxy is used.
An owner must read every accumulator, and a sum has no deadline that moves one.

**Still open.** No fix was tried. Larger pings would have to tell such a link from a congested one, and a
[probe of the bandwidth](slow-link-delayed-every-round.md) failed at that.

**Test.** `a_link_that_drops_large_packets_delays_no_round`, which is expected to fail.
