# Connections that are lost together are replaced one after another

**Found by** a tester that is a language model, on real processes.

**How it showed.** The packets of all open connections between nodes were dropped, as by a stateful firewall after its restart, and new connections worked. No round was
published for 16 to 27 s, or for 12 to 18 s if only the connections between the operators were lost. No data was lost. A complete outage of 2 s left a gap of 3.6 s.

**Cause.** The pool has a control and a bulk connection for each destination. It replaces each after its own ping timeout, 7 s and 10 s, which starts at its next use.
The loss of one says nothing about the other, and no retry or link check opens a new connection, so the timeouts add up.

**Still open.** No fix was tried. Replacing the bulk connection with the control connection would remove one timeout for each destination, but not the sum over the
destinations that a round needs in turn.

**Test.** `connections_that_are_lost_together_are_replaced_together`, which is expected to fail. It shows the two timeouts of one destination.
