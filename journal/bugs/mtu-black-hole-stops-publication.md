# A link that drops large packets stops publication

**Found by** a tester that is a language model, on real processes. Version 0.3.0 has the bug too.

**How it showed.** Packets above 1,400 bytes were dropped between two of the leader's five workers. No round was published for the 40 to 50 s of the fault, uploads were
refused, and every worker stayed active. No data was lost. A complete cut of the same link delayed rounds by at most 1.2 s.

**Cause.** `check_link` ends when a small `BulkPing` is answered, and takes the link for congested as long as a small `Ping` is, so no proxy is used.
An owner must read every accumulator, and a sum has no deadline that moves one.

**Fix.** The pings of a check carry 9,216 bytes in both directions, except the periodic probe of an unused link. A link counts as congested only if a small and then
a padded ping pass on the control connection. The padded one gets five times as long, and nobody compares its time with other workers', because a
[probe of the bandwidth](slow-link-delayed-every-round.md) had cordoned healthy workers in that way.

**Cost.** 18 KB for each check of a link with a call in progress.

**Test.** `a_link_that_drops_large_packets_delays_no_round`.
On real processes and a busy machine, the gap between versions fell from the fault's 25 s to 4.1 s. In 14 variants it was 3 to 12 s.
